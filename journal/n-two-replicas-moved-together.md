# Two replicas that were moved together lost blocks

**Found by.** A model-run test of the fix of F1.

**Symptom.** A paused rack with two replicas of one partition returned after both were moved. Their old processes
acknowledged five blocks, which were then lost.

**Cause.** Each new process witnessed the other's revocation, so no member of the old majority had stored either. The
manual required that the other two replicas vote, but nothing checked it.

**Fix.** No admission rule can fence two old processes that hear nothing, so `kiroa cluster move` refuses: each other
replica of the partition that has a revoked generation must itself report that it votes. It was then admitted after
the process that is about to be replaced had stored its revocation. `--old-processes-stopped` is for hosts that are
gone for good.

**Test.** `second_replica_moves_only_after_the_first_one_votes`.

**Cost.** After a peer's move or key revocation, moving a replica needs access to that peer, or the option. The loss
remains possible if the option is given wrongly, or `cluster.toml` is edited by hand.
