# `kiroa status` counts a voter whose disk is known to hang

- **Open.** Found by a model-run test of the core, on the release program of `71430b70`. No fix has been tried.
- **Symptom.** The disks of two of five replicas hang. One must stay in the voter set, is shown as `voting`, and no replica is named as a single point of failure. A clean stop of a healthy replica then stops commits. With two of three disks of an idle cluster hung, all are `voting`, the status exits 0, and no block can commit.
- **Cause.** The leader has the report `is_log_stalled`, but `get_standing` and the active branch of `find_partition_problem` (`crates/coordinator/src/status.rs`) ignore it.
- **Suggested fix.** Check it there, as the standby's branch does.
- **Test.** `tests/known_issues/scripts/history/status_counts_voter_with_hung_disk.py`: 3 of 3 runs; its control 0 of 2. With `--majority`: 2 of 2; 0 of 1.
