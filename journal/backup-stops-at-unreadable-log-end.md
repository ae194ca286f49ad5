# A backup could not start if its last log object was unreadable

- **Found by** a model-run test of [the handling of unreadable objects](n-backup-keeps-unreadable-base.md), with EIO for every read of that file.
- **Symptom.** Each start of `kiroa backup` exited with `cannot read .../log/...`, so no later block was stored. The manual promised to continue without an unreadable log object.
- **Cause.** Only the scrubber and the check of a base marked an object as unreadable. `find_log_end` precedes both, and returned the error.
- **Fix.** If the object fails again after a read of `head` has been answered, `find_log_end` marks it and continues from the previous one. The writer fetches those blocks again, and the object stays.
- **Test.** `backup_starts_although_it_cannot_read_the_last_log_object`.

## An unreadable `head` or base index

- **Symptom.** The same test found that either one failed `Backup::open` and `Catalog::load`, so the backup stopped and no height restored.
- **Cause.** A failed read of those objects was taken for a failure of the store.
- **Fix.** `separate_read_failure` decides that for the head, the indexes and the end of the log: the read must fail before and after another object has been read. That object also shows the location's history.
  The head then counts as damaged, and the writer replaces it. The base counts as unusable, but its name is marked as unreadable, so only the retention deletes it.
- **Rejected.** Treating the index as damaged deletes an intact base after a temporary error. Writing the index again in place heals a bad sector, but repeats without end if the error stays with the path, so a new base is written.
- **Tests.** `backup_and_restore_continue_without_an_unreadable_index_and_keep_its_base`, `backup_writes_a_new_base_if_it_cannot_read_its_only_index`, `backup_and_restore_treat_an_unreadable_head_like_a_damaged_one`.
- **Cost.** While the head is unreadable, a restore needs `--height` and `--rules`.
