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

## Beside an empty replica, or without the leader's record

**Found by** a model-run test of the previous fix.

**Cause.** The record bound only a quorum in which every replica had state, and only the coordinator that stored it.

**Fix.** It binds every election in which no log of some partition has followed a leader. Coordinators report their records to a
candidate. If a record arrives after such an election, the leader steps down and refuses.

**Tests.** `unused_markers_beside_an_empty_replica_start_no_second_history`,
`unused_marker_is_refused_by_the_record_of_a_standby_that_starts_late`,
`stored_commit_of_a_standby_binds_only_replicas_that_never_followed_a_leader`.

**Cost.** One more field in protocol 5.

**What remains.** If no coordinator with a record answers, every running node is as at the first start, which must succeed without
a standby, so no fix exists. `test_reinstalled_marker_starts_no_second_history` is expected to fail. A standby writes its record
about 300 ms after the first commit, and has none if it is killed sooner. Delaying the first result for that write was rejected: a
standby that is killed just before the commit has no record either.
