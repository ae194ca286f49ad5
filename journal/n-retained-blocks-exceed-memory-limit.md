# Retained blocks take a replica above its memory limit

- **Open.** Found by a model-run test of the core, on the release program of `71430b70`. No fix has been tried.
- **Symptom.** With `storage.retained_duration=7days` and a limit of 224 MiB, each empty block adds about 200 bytes, without a plateau. The replica had 230 MiB at height 836,244, which is three days of blocks at 300 ms.
- **Cause,** from reading. `LogIndex::blocks` (`crates/storage/src/log/index.rs`) has a `BlockLocation` for each retained block. `MemoryBudget::new` reserves nothing for it, and only the 6 GiB of log bound it.
- **Suggested fix,** untested. Charge the index to the budget, or keep only every n-th location of old log files in memory.
- **Test.** `tests/known_issues/scripts/history/retained_blocks_exceed_replica_memory_limit.py`, about 10 minutes: 1 of 1 runs. The verdicts of another run and of the control were lost; `ps` showed 223 MiB at height 801,458 for that run, and 116 MiB at 812,777 for the control. Repeat the control before relying on it.
