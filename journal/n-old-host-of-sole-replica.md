# The old host of a moved sole replica committed blocks that were lost

**Found by** a model-run test of operations.

**How it showed.** A sole replica and its coordinator were moved. The old host returned with its old `cluster.toml`, and committed blocks for a client that had not seen the move either.

**Cause.** A revocation takes effect only on a node that has it. With three replicas, every majority has such a node. A sole replica has no peer, and its old directory stayed usable.

**Fix.** The state must be copied from the old directory, so that directory carries the fence. The old process marks it as released when it loads the move; so does `kiroa up`, or `kiroa cluster move` for a stopped replica in its own directory. No earlier `cluster.toml` starts a released directory, and the new host refuses a copy without the mark.

**Rejected.** A client that compares revisions, because the client may be outdated too. A check that the old process has stopped, because it can start again.

**Tests.** `old_host_without_the_move_does_not_start_the_replica_that_it_released`, `moved_replica_refuses_a_copy_that_its_old_host_has_not_released`.

**Cost.** If the old process is stopped before it gets the change, the operator runs `kiroa cluster release` on the old host. The loss remains possible if the operator confirms the copy instead, and the original starts again.

That file was first `move_count`. A model-run review found that it also turned off the comparison with the [inventory](f63-moved-sole-replica.md), so it is now `released-N`.
