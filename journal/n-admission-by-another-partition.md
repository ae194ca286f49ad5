# A deposed leader admitted old disks by another partition's quorum

**Found by** a model-run test of elections, as two gaps in [an earlier fix](n-recovery-under-a-deposed-leader.md).

**How it showed.** The leader was paused while its successor committed blocks. Five of six replicas were restored, and the sixth stayed down. The resumed leader admitted all five, and other blocks were acknowledged without an operator's decision.

**Cause.** An admission took the strongest quorum of any partition, even an unverified one. An election takes the weakest of all.

**Fix.** Without a verified majority, an admission needs a quorum in every partition, and the weakest decides. Admitting only the complete partition would not do: it would then be a verified majority. That holds even if one of its replicas still votes, because that one may have been cut off with the leader.

**Tests.** `leader_without_a_verified_quorum_admits_no_replica_until_every_partition_has_a_quorum`, `complete_partition_with_one_voter_admits_no_replica_while_another_has_no_quorum`. `verified_quorum_of_one_partition_admits_the_replicas_of_a_partition_without_a_quorum` holds the ordinary case.

**Cost.** If no partition has a voting majority and a replica is missing, a surviving leader now waits for it or for `kiroa recover`, as a new one does. The restarted replicas of a complete partition answer no reads meanwhile.
