# A sequencer does not start after rules 2 were postponed

- **Found by** a model-run test of the sequencer.
- **Symptom.** The chain stalled just below the height of rules 2, whose first block was already in `blocks.bin`. The operator postponed them, and the sequencer then exited at every start. `71430b70` starts.
- **Cause.** The [check of a replay](f137-rebuild-ignores-rules.md) took that block's timestamp as proof of its rules, although it had never committed.
- **Fix.** The check skips the file's last block if it has no recorded result, and the cluster for which it was written is at its parent. It commits under the cluster's schedule, as it would without a restart.
- **Rejected.** Building that block again: a replica or a coordinator may already have it.
- **Tests.** `uncommitted_last_block_follows_a_postponed_schedule_only_on_its_own_cluster`. `replay_on_the_same_cluster_stops_before_other_rules` guards the earlier blocks.
- **Open.** That block has a `malformed` timestamp for good, as has one that is built just before the coordinator restarts by itself for the postponement. Without the checksums, it looks like the first block of rules 2, so a rebuild refuses the true schedule and advises a change at that height
  (`file_without_checksums_rebuilds_a_chain_with_a_postponed_schedule`, an expected failure). The next block's lack of a timestamp proves nothing, because a sequencer with a stale bundle stamped no block.
