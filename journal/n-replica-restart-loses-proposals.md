# A replica's restart loses the proposals

- **Open.** Found by a model-run test of the core, on the release program of `71430b70`. No fix has been tried.
- **Symptom.** With two replicas and two coordinators, about one restart in three to five deposes the healthy leader, and `Finalize` gets `unknown_version`. `finalize_block` submits the block again. It did not show in 10 restarts of a sole replica.
- **Cause,** from reading. The leader withholds its lease while it lacks a majority (`is_impaired` in `crates/coordinator/src/coordinator/rounds.rs`). The returning replica gets such a heartbeat first, and the standby sees the expired lease before the next round renews it.
- **Suggested fix,** untested. Let a replica that has just started wait for one more round before it reports an expired lease.
- **Test.** `tests/known_issues/scripts/history/replica_restart_loses_proposals.py`, with up to 30 restarts: 2 of 2 runs; its control, with one coordinator, 0 of 1.
