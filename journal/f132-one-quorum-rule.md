# F132: `kiroa recover` had its own quorum rule, and could wait for ever

**Found by** a model-run test of membership changes.

## Four replicas, two of them empty

**Symptom.** The coordinator had no quorum, while `kiroa recover` printed `every partition has a quorum` and exited with 0.

**Cause.** The shared inequality did not know empty voters. The election and the recovery each added a rule for them, and the recovery's lacked the limit on their number. The export had
[a third](f109-export-trusted-one-verified-replica.md).

**Fix.** `crates/types/src/quorum.rs` has the whole rule, and `VotingStatus::to_answer` turns a status or evidence into its input. Elections, admissions, recoveries, exports and clean stops
call it. The simulator's checker keeps its own, on purpose.

**Test.** `half_of_four_voters_being_empty_is_no_quorum_as_in_an_election`.

## A voter that cannot reach its source

**Symptom.** A survivor's host had missed a move, so it lacked the address of the replica from which it had to copy. The command waited without a limit or a message.

**Cause.** The wait ended only for a failed call or for damage, because a copy can take any time.

**Fix.** The wait follows progress. If a voter has been idle for 20 s since its last received byte, the command fails and names it and the remedies. That also covers a cut link.
A write only pauses that timeout. At first it restarted it, and the command still hung in most runs on a loaded machine.

A comparison of revisions before the detachment was rejected. An older revision usually has the address, since the last one of a change need not be published at once, so it would refuse good recoveries.

**Test.** `copy_is_stalled_after_20_seconds_without_a_received_byte_or_a_write`.

**Cost.** The replicas stay detached until the command is repeated, as after any failure of it.
