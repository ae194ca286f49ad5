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

With the option, `move` still refuses a replica that answers at its old address, also as the first of the two. Two replicas that started empty also
left the partition without a quorum, which nothing had said. The command and the manual now ask to move their data
directories and delete the originals, which also keeps a restarted old process from voting.

**Why the rest has no fix.** Let two old processes, a coordinator, a shard and a client be cut off from all other nodes.
They receive exactly the messages of a run in which the third replica has failed and nothing was moved, and in that run
they must commit. So they commit, and no lease helps, since they are a majority and renew it themselves. The other side
cannot tell them from destroyed hosts. It must either never continue, which is the default, or trust the operator.
Removing the option would only send that operator to a restore, which rests on the same claim.

**Tests.** `second_replica_moves_only_after_the_first_one_votes`, `two_stopped_replicas_move_together_with_their_data`.
`test_paused_old_processes_of_two_moved_replicas_commit_nothing` is expected to fail.

**Cost.** After a peer's move or key revocation, moving a replica needs access to that peer, or the option. The loss
remains possible if the option is given for two processes that are only paused or cut off, or `cluster.toml` is edited by hand.
