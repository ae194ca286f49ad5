# One incomplete listing can make a backup delete an intact base

- **Open.** Found by reading the backup's code. No fix has been tried.
- **Symptom.** If a listing omits a part of a base whose height another base and the log cover, the writer deletes its index and parts. Its heights still restore from the other base.
- **Cause.** `delete_expired_objects` (`crates/backup/src/writer/integrity.rs`) deletes an unusable base that is covered, and one listing decides that a part is missing.
- **Suggested fix,** untested. Request the missing part by its name before the deletion, or move the base to `damaged/`.
- **Test.** `tests/known_issues/scripts/operations/incomplete_listing_deletes_intact_base.py`. It omits the part from every listing of one run.
