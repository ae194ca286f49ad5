# A backup on a full disk never deleted its expired objects

- **Found by** a model-run test of the operator's tools, on a small tmpfs. A restart with a shorter `--retention` failed too.
- **Cause.** The expiry was the last action of a step, so it needed every write to succeed.
- **Fix.** It also runs after an error of the store, and keeps the parts of the unfinished base. The base that replaces the expired ones must still pass
  its check, so checks are kept by height, and that one does not cancel the unfinished base's. `--once` waits for the check, and tries again.
- **Rejected.** An expiry before each write would delay the log by a check. One after any error would delete old bases during an outage of the cluster.
- **Test.** `backup_that_cannot_write_deletes_its_expired_objects`.
- **Cost.** Two checks may read at once, each at `--max-base-rate`.
