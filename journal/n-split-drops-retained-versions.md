# A split, or the move of a sole replica, drops every retained version

- **Open.** Found by a model-run test of the core and one of the clients, on the release program of `71430b70`. No fix has been tried.
- **Symptom.** After a split at height 10, without any restart, `GetRecords` and `CheckTransactions` answer the final error `not_retained` for heights 8 and 9, although `replica.retained_version_count` is 64. A client whose trusted root lags by one block cannot verify a record.
- **Cause.** A copied state begins with one version (`create_pruning` in `crates/state-service/src/maintenance.rs`), and the replicas with the older ones exit without waiting until the new ones have 64.
- **Suggested fix.** Copy the retained versions, or rebuild them from the copied reversible write sets. A restart and a long catch-up also leave only one version, so it belongs in `recover` of `kiroa-storage`, and would lengthen every start.
  Keeping the old replicas until the new ones have 64 versions fails on an idle cluster, whose change would never end.
- **Tests.** `tests/known_issues/scripts/history/split_drops_retained_versions.py`: 3 of 3 runs, also with `--move`; its control 0 of 2. `tests/known_issues/scripts/membership/split_drops_proofs_of_retained_heights.py`: 4 of 4, and 3 of 3 with `--move`; its controls 0 of 7.
