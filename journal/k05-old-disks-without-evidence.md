# K5: old disks replace acknowledged blocks

**Found by** a reading of the recovery procedure, then model-run tests of recovery.

**How it showed.** Replica A is restored from an old copy, B lags, and C, which alone has the last blocks, is trusted away or started empty. The cluster continues below an acknowledged height.

**Cause.** After [F27](f27-election-on-old-disks.md), an election still took 2 s of silence for an answer, and left some evidence unused.

**Fix.** A quorum that needs a trusted or an empty replica must hold every version that a running node knows to be committed:

| node | evidence |
|---|---|
| coordinator | its watermark, also from before it was deposed |
| shard | the version in its last heartbeat |
| replica of any partition | its watermark, and that of the last leader that it followed |

It waits without a timeout for each shard and coordinator, unless that node's port refuses connections. `kiroa recover --accept-data-loss` or the node's removal ends the wait. Replicas that have never followed a leader, as after a bundle was installed on an empty disk, are bound by the shards too, with a wait of 2 s.

**Tests.** `quorum_with_an_empty_replica_waits_for_a_silent_node_until_it_is_reported_as_stopped`, `empty_replica_and_recover_wait_for_a_silent_shard_unless_the_loss_is_accepted`, `version_that_only_a_replica_has_heard_of_binds_a_quorum_with_an_empty_replica`, `p3_promise_reports_the_watermark_of_the_last_leader_although_the_log_lacks_it`, `replicas_that_never_followed_a_leader_are_bound_by_the_version_of_a_shard`.

**Cost.** If a host with a shard or coordinator is off, an empty replacement no longer completes a quorum by itself. To give blocks up, the replicas must restart too.

## Why the rest has no fix

Take two runs. In the first, the cluster stops at height 3, and C loses its disk. In the second, A's disk is copied at height 3 and B stops; A and C commit up to height 8; every node stops; A gets the copy, and C loses its disk. Every disk and every process is then the same in both runs, so any rule decides alike in both. A rule that refuses makes the loss of one disk of three permanent. A rule that continues loses blocks 4 to 8 in the second run, where no copy of them is left. A height on the disks of shards and coordinators would only add disks that the second run restores too.

The same argument covers the last blocks before a failure, of which no surviving node has heard: a shard learns of a commit up to 100 ms after the client. A shard that executed such a block cannot tell whether it committed, and a refusal for that would follow most crashes under load.

Only a client can tell these runs apart, and it does so with its acknowledged height. `test_old_disk_replaces_no_block_after_every_node_restarts` shows the loss for a client without one.

If every replica has state and has followed a leader, only the coordinators bind the election. That quorum lacks a block only if every disk that held it was restored, which is the documented restore from old copies beside running shards.
