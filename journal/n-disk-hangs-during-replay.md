# A disk that hangs during a replay keeps its vote

- **Open.** Found by a model-run test of the core, on the release program of `71430b70`. No fix has been tried.
- **Symptom.** A demoted replica returns, is promoted at once, and its disk hangs while it replays the fetched blocks. It stayed `voting`, over 150 blocks behind, for the 30 s observed, and the status called the partition redundant.
- **Cause.** `Log::begin_external_append` (`crates/state-service/src/log.rs`) leaves `started_at` as `None`, so `is_stalled` is never true, and no probe runs.
- **Same mistake,** from reading. An empty voter has no `Log`, so a disk that hangs during its copy is never reported.
- **Suggested fix.** Time the replay's appends and syncs, or report a replay without progress. One measure of progress would also cover hung reads and a hung load.
- **Test.** `tests/known_issues/scripts/history/disk_that_hangs_during_replay_keeps_its_vote.py`, with up to 15 trials: 3 of 3 runs; its control 0 of 3.
