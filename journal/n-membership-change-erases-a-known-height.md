# Adding a shard erased the version that a coordinator had kept

**Found by** a model-run test of elections, as a gap in [an earlier fix](n-adoption-erases-known-heights.md).

**How it showed.** After an interrupted adoption, the coordinator refused two trusted old disks. The operator added a shard, and the next election dropped an acknowledged block.

**Cause.** A change of the members kept only the versions of the other members, and so not the coordinator's own.

**Fix.** It removes only the versions of the removed members.

**Test.** `version_that_a_shard_knew_binds_the_election_after_an_interrupted_adoption`.

**Cost.** None.
