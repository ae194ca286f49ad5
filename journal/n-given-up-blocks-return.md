# Blocks that a recovery gave up returned and stopped the cluster

**Found by** model-run tests of the operator's tools, and of the fix of K5.

**How it showed.** After `kiroa recover --accept-data-loss`, other blocks were acknowledged. The missing replica or a paused coordinator then returned with the given-up height. The leader stepped down, and the status named that height and blamed a replica with the acknowledged blocks.

**Cause.** Nothing told the two histories apart. Any higher watermark was believed, and the given-up history could even have the later epochs.

**Fix.** An election that needs a trusted, empty or copied replica leads an epoch 2^32 above those of its logs. Once a log has recorded that epoch:

- a coordinator ignores the watermarks of logs and the versions of nodes from before it, and drops a history of its own that the new log does not continue;
- a replica from before it that is above the leader does not follow it, and exits with 78 at its admission;
- a replica that is below the leader exits when the next header, or a peer, shows that its watermark is no ancestor. It used to stay unverified for ever.

An election still takes the watermark of each partition's best log. The first version did not, and refused for ever after a recovery that a crash had interrupted between two partitions.

**Rejected.** Ignoring unverified replicas while a majority votes. After a restart of all nodes none votes, and a coordinator may hear the returning replica first.

**Tests.** `replica_with_given_up_blocks_exits_and_the_recovered_cluster_continues`, `coordinator_that_knows_given_up_blocks_follows_the_recovered_cluster`, `election_after_an_interrupted_recovery_takes_the_watermark_of_each_best_log`.

**Open.** The step does not order [two recoveries from logs of the same age](n-recoveries-share-an-epoch.md); the clock does. A replica that has run since before a recovery can make a later one refuse, by the version that it heard of, until it restarts. That refusal is kept, because the same report from a lagging replica is real evidence.

**Cost.** One more round of promises in such an election. A replica that is ahead on the same blocks exits too, although it sometimes restored them before; it rejoins once the cluster has reached its height. A restore of all replicas from old copies, and a recovery by an earlier build, leave no such step in the epochs.
