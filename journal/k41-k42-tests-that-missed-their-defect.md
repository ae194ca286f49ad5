# K41 and K42: tests that no longer detected their defects

**Found by.** A model-run review of the changed tests.

Each defect below was applied alone, and its test failed. `benchmarks/mutations` has them.

| defect | test |
|---|---|
| the longest log wins an election | `longer_log_of_an_earlier_epoch_loses_the_election_p3` |
| alignment keeps records above `start` | `returning_replica_discards_its_blocks_above_the_start_of_the_epoch_p3` |
| older live attempts are installed | `late_heartbeat_retires_no_later_attempt_p4` |
| lost runs return only through backups | `backlog_of_uploaded_blocks_commits_promptly_after_all_shards_restart_p5` |
| 129 blocks may be uncommitted | `block_129_gets_busy_while_no_block_commits_p5` |
| a full shard evicts a height's newest run | `run_displaces_the_older_runs_of_its_height_in_a_full_store` |
| a full shard evicts the lowest height | `flood_of_runs_queues_a_bounded_number_of_jobs_and_bytes_p5` |

The scenario of the re-elected coordinator still passes if evidence is kept across epochs, because probes soon replace it.
`p5_suspicion_ends_when_the_coordinator_loses_its_epoch` is that defect's test. A leader that elects itself again does keep
its evidence, so the defect would return if its revisions restarted; `revision_grows_across_epochs` excludes that.

The three tests that [the earlier review](mutations.md#still-weaker) calls weaker lost only behaviour that the design removed.
The harm of abandoned runs, a full store, now has the two tests above.
