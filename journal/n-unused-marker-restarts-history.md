# An unused bootstrap marker restarted a history

**Found by.** A model-run test of moves.

**Symptom.** A sole replica was moved to a host that ran `kiroa up` from a copy of the directory that `kiroa init` wrote. It
loaded the genesis, and the cluster was ready at height 0.

**Cause.** Every such copy, and every kept bundle, has a marker for each replica, and a marker counted as the state that had
followed the move. The manual's "Replace a host" also started the units of a bundle before it removed their markers.

**Fix.** At its first start after a move, a sole replica needs a manifest. An election in which no replica has had a leader
is bound by the heights that the shards know. "Replace a host" installs the bundle without `data`.

**What remains.** A marker cannot know that its cluster has run. Beside peers, it gives an old disk at the base height,
which the protocol checks like any other. If a sole replica's marker is installed again and every node has restarted, nothing
differs from the first start. `test_reinstalled_marker_starts_no_second_history` is expected to fail.

**Tests.** `moved_replica_refuses_an_unused_marker_and_each_incomplete_file`,
`replica_that_moves_before_its_first_start_runs_after_a_confirmation`,
`unused_marker_starts_no_second_history_below_the_height_of_a_shard`.

**Cost.** A sole replica that moves to another host before its first start needs the operator's confirmation.
