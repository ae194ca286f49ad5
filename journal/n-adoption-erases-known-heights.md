# An interrupted adoption erased the heights that other nodes knew

**Found by** a model-run test of elections.

**How it showed.** Two old disks were trusted, and the shards' height stopped the election. The current replica returned with that block above its watermark, and was paused during the adoption. The next election dropped the acknowledged block.

**Cause.** Shards and replicas replace their version with the watermark of the next leader. During an adoption, that can be lower.

**Fix.** A leader keeps the highest version that bound its election, until a log shows a later epoch. Its heartbeats carry that version, so the replicas report it to any later candidate.

**Tests.** `version_that_a_shard_knew_binds_the_election_after_an_interrupted_adoption`, `version_that_a_shard_knew_binds_a_new_coordinator_after_an_interrupted_adoption`, `p3_replica_reports_the_known_version_of_an_interrupted_adoption`.

**Open.** If the replicas restart too, no node knows that version: `version_that_a_shard_knew_outlasts_a_restart_of_all_other_nodes_during_an_adoption`. The shards would have to keep it as well, which was not tried.

**Cost.** One more field in protocol 5. To give that block up instead, the operator must restart the coordinator and the replicas.
