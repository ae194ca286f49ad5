# F129: an emptied voter stopped commits for its whole copy

**Found by** a model-run test of the core, as a wait of 15.2 s with 400,000 keys.

**How it showed.** C was demoted, B lost its disk, and both returned. C was a verified learner, but no block committed until B had copied the state.

**Cause.** Every record needs a majority of `{A, B}`, and a replica syncs a record only after its blocks. So C could not be promoted, and after a takeover the adoption could not end either.

**Fix** (`membership/empty_voters.rs`). If a set has no majority without its empty voters and tolerates them, they count towards the durability of a record once they have answered a heartbeat that carries it.

That is safe, because such a replica forgets its admission when it loads the copy. The next one names this record or a later one, as does that of any later incarnation. So B is faulty until it has the record,
exactly like a voter that synced it and then lost its disk, and every quorum allows for that.

An empty voter counts in no commit. After a record that relied on one, blocks commit only once the new record is durable on real disks. The first version lacked that rule, and the simulator reported a commit
under a joint record that no majority had acknowledged. That commit was safe by the argument above, but the stricter product keeps the checker unchanged, and costs one sync.

An adopting leader makes such a change too, since the lost host may have had the coordinator. Every record of an epoch follows its prefix in the log.

**Rejected.** Storing the record in the files of the transfer: a new stored form and status, for the same guarantee. Counting empty voters in every set: it gains nothing, and survives fewer faults beyond the model.

**Tests.** `commits_resume_during_the_copy_of_an_emptied_voter_once_the_demoted_replica_returns`, `demoted_replica_is_promoted_beside_an_empty_voter_also_during_an_adoption` and
`p3_empty_voter_counts_only_for_a_record_that_it_has_received`. The model in `crates/types/tests` has no step for this rule; it has the equivalent loss of a disk after a sync.
