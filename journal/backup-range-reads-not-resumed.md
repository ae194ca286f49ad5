# The checks of a backup failed on a link that interrupts downloads

- **Found by** a model-run test of backups, with a proxy that closes each connection after 256 KiB.
- **Symptom.** Every `kiroa backup --once` failed, and a continuous backup completed no base, although a restore succeeded.
- **Cause.** [The replay](backup-replays-its-log.md) reads up to 128 MiB of the log in one range request. Only whole objects went through `download_object`, and `object_store` resumes a request at most 10 times.
  The read of a large index had the same limit.
- **Fix.** `download_object` takes a range, and every read of the store uses it.
- **Tests.** `backup_completes_its_checks_although_each_range_request_is_interrupted`, `download_of_a_range_resumes_up_to_its_end_or_that_of_the_object`.
