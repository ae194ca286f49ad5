# F63: moving the only replica under `kiroa up` stopped the cluster

**Found by.** A model-run test of operations.

**Symptom.** `up` started the node before its directory was copied. Clients ended with `stale_partition`, and the copy
went into the directory of a running node.

**Cause.** A sole replica without state kept running and reported that it was empty.

**Fix.** If its earlier credentials are revoked and its directory has neither a manifest nor a marker, it exits with
78 before it writes, and `up` retries.

**Tests.** `moved_sole_replica_writes_nothing_until_its_directory_has_followed`.

**Cost.** After a key revocation, a sole replica that loses its disk exits with that error, so clients time out
instead of getting `stale_partition`.

## A partly copied directory

**Symptom.** `up` started the node while the log was half copied. Recovery took the rest for a torn tail and cut the file, and
commits stopped.

**Fix.** A sole replica that stops on a signal or a move writes `inventory`, with each file's length and the digests of the
two files whose older content would pass recovery. Its first start after a move compares the files with it. A running `up` also
waits while there is no inventory, since nothing else shows that the copy has ended; a start by the operator does not. Waiting
for the directory to be quiet was rejected, because a copy can pause for any time.

**Tests.** `up_starts_a_moved_replica_only_after_the_end_of_a_direct_copy`,
`moved_replica_refuses_an_unused_marker_and_each_incomplete_file`.

**Cost.** The stop hashes up to one log segment.

A model-run test of this fix found that a file of another owner failed the stop, because the inventory opened every file for writing. It
now only reads, and omits unreadable files that are not the state's: `inventory_tolerates_foreign_files_and_ends_at_the_next_start`.

It also found that `up` then waited for ever after a killed process, although the copy was renamed into position as documented. `up`
now watches `data` with inotify, and takes a rename as the end of the copy: `up_starts_a_killed_replica_only_after_the_rename_of_its_copy`.
File times were rejected as that signal, because an `rsync` over an earlier copy gives the same ones while it runs. A confirmed
`move_count` is no signal either, because it may be part of the copy.

## A start before the inventory had arrived

**Symptom.** An operator started the node in the middle of the copy. Without `inventory` it opened, and dropped acknowledged
blocks. So did an earlier copy with its own inventory, once `released-N` had arrived in it.

**Cause.** The inventory was optional, because a killed process leaves none, and nothing tied it to the move.

**Fix.** The first start after a move requires an inventory that lists `released-N`, so the order of the copy does not matter. Whatever
releases a stopped replica's directory also writes that inventory: `kiroa cluster move`, `kiroa up`, or `kiroa cluster release`, which
replaces the creation of `released-N` by hand. Recovery removes the inventory before a node behind NAT records its move, so the file
`verified` lets that copy, and no copy of it, open after a crash in between. Every recovery, also without a move, compares the last
log segment with an existing inventory.

**Tests.** `moved_replica_refuses_a_partial_copy_without_its_inventory`,
`moved_replica_refuses_an_earlier_copy_that_has_received_only_the_release_marker`,
`up_writes_the_inventory_of_a_departing_replica_that_is_not_running`,
`verified_copy_opens_after_a_crash_before_the_move_is_recorded`, `log_that_is_shorter_than_in_the_inventory_is_damage`.

**Cost.** If the old disk is full or read-only, the operator must confirm the copy.

For a copy without a move, see [the incomplete copy](n-partial-copy-without-a-move.md).
