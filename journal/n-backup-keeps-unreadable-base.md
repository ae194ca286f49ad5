# A backup never replaced a base that it could not read

- **Found by** a model-run test of the operator's tools.
- **Symptom.** Every read of the only base's part failed with EIO. `kiroa_backup_errors_total` rose, but the height and age stayed current, and no height restored until the next regular base.
- **Cause.** The checks acted only on wrong checksums. A failed read, or a 404 for a listed object, left the object in the catalog. The same held for log objects.
- **Fix.** If the object fails again after the store has answered a listing and other reads, the catalog marks it as unreadable. No span or base relies on it, so the metrics fall back and the writer
  replaces the part or begins a base. The scrubber keeps reading it, and a success removes the mark. Parts that a rewritten index no longer names are deleted.
- **Rejected.** A quarantine: the error [may be temporary](n-listed-object-not-found.md), and without a cluster nothing could replace the object. S3 also renames by reading.
- **Test.** `backup_restores_its_latest_height_without_an_object_that_it_cannot_read`, for a part and a log object, once and continuously.
- **Cost.** A read that times out three times beside working small ones causes a new base. The mark is in memory, so `restore --list` does not know it, and a new process finds it again.
