# A repeated restore from a running backup starts again

- **Open.** Found by a model-run test of the operator's tools, on the release program of `71430b70`.
- **Symptom.** Without `--height`, the repetition selects the new latest height and deletes all 129 fetched ranges, although the first run's error says that it "keeps what has arrived".
- **Cause.** `Target::find` (`crates/backup/src/assembly.rs`) uses the stored target only with a header hash.
- **Suggested fix,** untested. Keep the fetched ranges, and apply the log's later blocks to them. Resuming at the stored height would silently omit those blocks.
- **Test.** `tests/known_issues/scripts/membership/repeated_restore_from_running_backup_starts_again.py`: 3 of 3 runs; its control 0 of 2.
