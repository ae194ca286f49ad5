# A transient read error at a start discarded intact replicas

**Found by.** A model-run test of the fix of F59, which caused it.

**Symptom.** One read failed during the start of two replicas. Both moved their intact files aside, and the
partition had no quorum and only 10 of 20 acknowledged blocks.

**Cause.** F59 treated a read error as a wrong checksum. It can be transient, and can affect several replicas.

**Fix.** The replica keeps its files and asks its peers. Only if a majority votes, or every peer has a state, does it
load again and quarantine on a second failure. Otherwise it exits with 1 after 10 s, and its supervisor repeats the
start. The same mistake treated an unreadable `salvage` list as empty (its segments were removed), an unreadable
`replacement.manifest` as absent, an unreadable `base.snapshot` as invalid, and an unreadable manifest as
ownerless. All four now fail the start with the read error. The remaining uses discard only shutdown tokens or an
unfinished transfer.

**Tests.** `read_error_at_a_start_discards_no_state_that_the_partition_needs`,
`read_error_that_ends_before_the_peers_answer_discards_no_state`,
`unreadable_state_is_discarded_if_a_majority_votes_or_every_peer_has_a_state`,
`read_error_in_the_list_fails_the_start_and_removes_no_block`,
`unreadable_manifest_of_a_complete_replacement_fails_the_start`,
`unreadable_base_snapshot_is_a_read_error_and_not_an_invalid_file`.

**Cost.** Two more messages between replicas, in protocol 5. A replica with a permanently unreadable sector waits
for its peers. An unreadable `salvage` stops a single replica until the operator deletes that file.

## The load is repeated in the process

**Found by** seeds 96004382 and 96007789 at 70b27b13. A recovery's installation loads the disk again. A read error of
39 ms then stopped a sole replica at once, and a replica whose peers were loading too after 10 s without another attempt.

**Cause.** Only the supervisor repeated a load, although a running replica loads too. The simulator had hidden this: it
ended all read failures at each request of a recovery, so only a fault that began after that request showed it.

**Fix.** After a read error, every replica repeats its load every 500 ms until the 10 s have passed. The simulator no
longer ends the failures. A test then showed a second defect: an installing replica moved its files aside because its
peers had a state. In a recovery those states may be old, and the replica may be the only source. A detached replica now
never moves files aside for a read error.

**Tests.** `p5_load_is_repeated_until_a_read_error_ends`, `read_errors_during_an_installation_stop_no_replica`,
`p3_read_error_during_an_installation_does_not_discard_its_only_source`.

**Cost.** A sole replica with a permanent read error exits after 10 s instead of at once.
