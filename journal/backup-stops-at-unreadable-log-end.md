# A backup could not start if its last log object was unreadable

- **Found by** a model-run test of [the handling of unreadable objects](n-backup-keeps-unreadable-base.md), with EIO for every read of that file.
- **Symptom.** Each start of `kiroa backup` exited with `cannot read .../log/...`, so no later block was stored. The manual promised to continue without an unreadable log object.
- **Cause.** Only the scrubber and the check of a base marked an object as unreadable. `find_log_end` precedes both, and returned the error.
- **Fix.** If the object fails again after a read of `head` has been answered, `find_log_end` marks it and continues from the previous one. The writer fetches those blocks again, and the object stays.
- **Test.** `backup_starts_although_it_cannot_read_the_last_log_object`.
- **Still open.** An unreadable `head` or base index fails `Backup::open` and `Catalog::load`. Treating it as damage would delete an intact base after a temporary error, so the catalog needs a third state for it. No fix has been tried.
  `backup_continues_although_it_cannot_read_the_index_of_an_earlier_base` is expected to fail.
