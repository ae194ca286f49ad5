# A replica's restart lost the proposals

- **Found by** a model-run test of the core, on the release program of `71430b70`.
- **Symptom.** With two replicas and two coordinators, about one restart in three to five deposed the healthy leader, and `Finalize` got `unknown_version`.
- **Cause.** Without a majority, the leader withholds its lease, and its rounds and probes are late. The standby could not act on that evidence, but kept it, and used it the moment the replica returned.
- **Fix.** A standby counts neither an expired lease nor slowness while it lacks a majority itself, and for one lease afterwards.
- **Failed attempts.** A returning replica first let a withheld lease run out instead of ending it; the simulator then showed takeovers from a "slow" leader. Leaving unreachable replicas out of the round's latency
  removed most of those, but not the ones from late probes through the shards, and would have let a cut-off candidate keep the lease. All three had one cause, in the standby.
- **Test.** `restart_of_one_of_two_replicas_deposes_no_leader`.
- **Cost.** If the leader is silent without a reset when a needed replica returns, it is replaced 300 ms later.
