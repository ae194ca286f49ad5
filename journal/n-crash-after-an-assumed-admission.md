# A leader's crash after an assumed admission skipped the recovery

**Found by** a model-run test of elections.

**How it showed.** A deposed leader admitted the old disks of two partitions because those of one were trusted, and crashed. New blocks committed in an ordinary epoch. When the missing replicas returned, their given-up chain won, and the current replicas exited.

**Cause.** The admitted replicas were verified voters. Only the leader's memory held that a recovery was due.

**Fix.** An assumed quorum admits no replica. The leader ends its epoch instead, and whichever coordinator elects next sees the same quorum.

**Test.** `leader_without_a_verified_quorum_admits_no_replica_until_every_partition_has_a_quorum`.

**Cost.** Trusting the disks of one partition no longer lets those of another vote.
