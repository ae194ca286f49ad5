# One run of `71430b70` hides a backup at a literal S3 prefix

- **Open.** Found by a model-run test of the operator's tools, as a regression of [the literal prefix](f157-backup-location.md). No fix has been tried.
- **Symptom.** A backup at `s3://backups/chain~1` has heights 5 to 10. Its host goes back to `71430b70` for one run, which begins another at `chain%7E1`. The new program then uses that one without a message, and lists only 15 to 20. The earlier objects remain, but no location names them.
- **Cause.** `resolve_prefix` (`crates/backup/src/bucket.rs`) prefers the encoded form, and does not notice that both exist.
- **Suggested fix,** untested. Refuse a location if both forms have objects, and name them. Use the literal form for a new backup only under protocol 7, from which no host goes back.
- **Test.** `tests/known_issues/scripts/operations/released_backup_hides_literal_prefix.py`.
