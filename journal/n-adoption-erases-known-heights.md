# An interrupted adoption erased the heights that other nodes knew

**Found by** a model-run test of elections.

**How it showed.** Two old disks were trusted, and the shards' height stopped the election. The current replica returned with that block above its watermark, and was paused during the adoption. The next election dropped the acknowledged block.

**Cause.** Shards and replicas replace their version with the watermark of the next leader. During an adoption, that can be lower.

**Fix.** A leader keeps the highest version that bound its election, until a log shows a later epoch.

**Test.** `version_that_a_shard_knew_binds_the_election_after_an_interrupted_adoption`.

**Another coordinator.** One that elects next has not kept that version. So heartbeats carry it while it is above the watermark, and replicas announce it: `version_that_a_shard_knew_binds_a_new_coordinator_after_an_interrupted_adoption`.

**Cost.** To give that block up instead, the operator must restart the coordinator and the replicas.
