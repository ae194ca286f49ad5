# An interrupted adoption erased the heights that other nodes knew

**Found by** a model-run test of elections.

**How it showed.** Two old disks were trusted, and the shards' height stopped the election. The current replica returned with that block above its watermark, and was paused during the adoption. The next election dropped the acknowledged block.

**Cause.** Shards and replicas replace their version with the watermark of the next leader. During an adoption, that can be lower.

**Fix.** A leader keeps the highest version that bound its election, until a log shows a later epoch.

**Test.** `version_that_a_shard_knew_binds_the_election_after_an_interrupted_adoption`.

**Open.** If another coordinator process elects next, it does not know that version: `version_that_a_shard_knew_binds_a_new_coordinator_after_an_interrupted_adoption`. Heartbeats would have to carry it, which was not tried. Sending none to the shards during an adoption would not suffice: a version from before a logged recovery binds nothing.

**Cost.** To give that block up instead, the operator must restart the coordinator.
