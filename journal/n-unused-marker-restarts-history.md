# An unused bootstrap marker restarted a history

**Found by.** A model-run test of moves.

**Symptom.** A sole replica was moved to a host that ran `kiroa up` from a copy of the directory that `kiroa init` wrote. It
loaded the genesis, and the cluster was ready at height 0.

**Cause.** Every such copy, and every kept bundle, has a marker for each replica, and a marker counted as the state that had
followed the move. The manual's "Replace a host" also started the units of a bundle before it removed their markers.

**Fix.** At its first start after a move, a sole replica needs a manifest. An election in which no replica has had a leader
is bound by the heights that the shards know. "Replace a host" installs the bundle without `data`.

**Tests.** `moved_replica_refuses_an_unused_marker_and_each_incomplete_file`,
`replica_that_moves_before_its_first_start_runs_after_a_confirmation`,
`unused_marker_starts_no_second_history_below_the_height_of_a_shard`.

**Cost.** A sole replica that moves to another host before its first start needs the operator's confirmation.

## After a restart of every node

**Symptom.** A sole replica's directory was replaced by an unused one, and every node restarted. The cluster was ready at height 0.

**Cause.** Only the replicas' directories recorded that the cluster had run.

**Fix.** Each coordinator stores the first committed version that it sees in `first_commit.toml`, and a leader waits for that write
before it answers the submission. An election in which a partition's replicas have never followed a leader must hold that version.
It binds no other election, because a recovery may give the version up. A record beside the replica's directory was rejected: it is
lost with the replica's host.

**Test.** `unused_marker_starts_no_second_history_after_every_node_has_restarted`.

**Cost.** A cluster's first result waits for one small file, for at most 2 s. If that write fails, the coordinator warns and
continues without the record until its next start.

**What remains.** If the coordinators' directories are replaced too, every file equals that of the first start, which must succeed,
so no fix exists. If only some are, a coordinator without the record can still win; it could ask the others for theirs, which was
not tried. `test_reinstalled_marker_starts_no_second_history` is expected to fail.

A model-run test of this fix found two gaps, for which no fix has been tried. An empty replica beside the markers makes the quorum
`Assumed`, which the record does not bind: `test_unused_markers_beside_an_empty_replica_start_no_second_history` is expected to
fail. And a standby writes its record only at a later health poll, so one that is killed at once has none.
