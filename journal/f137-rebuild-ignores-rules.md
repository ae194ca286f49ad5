# A rebuilt devnet ignores the rules schedule

- **Found by** model-run tests of the gateway and of the public interfaces.
- **Symptom.** After a change to rules 2, a rebuild replayed every block under rules 1, without an error. Committed payments vanished.
- **Cause.** Only `cluster.toml` had the schedule, and a replay had no result to compare with.
- **Fix.** The [checksum file](f136-damaged-block-file.md) has each block's rules version and header hash. `kiroa devnet` creates a cluster with that schedule, and has `--rules`.
  The sequencer refuses another schedule before it commits a block, and stops at another header hash. Without checksums, a timestamp or a transaction of rules 2 shows the change, and both commands refuse and name `--rules`.
- **Rejected.** Using the first such block as the schedule: a sequencer with a stale bundle (F144) stamped no block, so the change may have been earlier.
- **Tests.** `replay_stops_before_other_rules_and_at_another_result`, `rebuilt_network_keeps_its_rules_schedule_or_asks_for_it`.
- **Cost.** A new devnet reads an existing block file once more.
