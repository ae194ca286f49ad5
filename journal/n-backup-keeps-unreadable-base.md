# A backup never replaces a base that it cannot read

- **Open.** Found by a model-run test of the operator's tools. No fix has been tried.
- **Symptom.** Every read of the only base's part fails with EIO. `kiroa_backup_errors_total` rises and `--once` fails, but the height and age stay current, and no height restores until the next regular base. A flipped bit in that file is repaired at once.
- **Cause.** `scrub_object` and `confirm_base` (`crates/backup/src/writer/integrity.rs`) act only on `BackupError::Damaged`, and a read error is `Store`. By reading, the failing check at a start also prevents scrubbing and expiry.
- **Suggested fix,** untested. After repeated failures of one object while others are readable, stop counting it as restorable and write a new base. Keep the object, because the error [may be temporary](n-listed-object-not-found.md).
- **Test.** `tests/known_issues/scripts/operations/backup_keeps_unreadable_base.py`.
