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
