# A sole replica that moved back served old state

**Found by.** A model-run test of the fix of F63.

**Symptom.** After a move from A to B and back, `kiroa up` started the replica on A's old directory. The cluster was
ready at height 5 of 10, and another block committed at height 6.

**Cause.** Any manifest or `bootstrap` marker counted as the state that had followed the move.

**Fix.** `cluster.toml` counts a sole replica's moves between hosts, and each start records the count in the data
directory. A directory that is more than one move behind is refused, also one with only a bundle's marker. A running
replica exits when the count changes, even if its address is the same again. Generations cannot serve as the count,
because rotations raise them too.

**Tests.** `sole_replica_that_moves_back_refuses_the_directory_that_it_left`,
`running_sole_replica_exits_if_it_was_moved_away_and_back`.

**Cost.** After such a move, earlier Rust clients cannot read `cluster.toml`. Two moves without a start in between
need the operator's confirmation. A directory left by an earlier build's move is accepted at the first counted move.
