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

**Cost.** The stop hashes up to one log segment. After a killed old process, `up` needs a rename or a restart.

A model-run test of this fix found that a file of another owner failed the stop, because the inventory opened every file for writing. It
now only reads, and omits unreadable files that are not the state's: `inventory_tolerates_foreign_files_and_ends_at_the_next_start`.

It also found that `up` then waited for ever after a killed process, although the copy was renamed into position as documented. `up`
now watches `data` with inotify, and takes a rename as the end of the copy: `up_starts_a_killed_replica_only_after_the_rename_of_its_copy`.
File times were rejected as that signal, because an `rsync` over an earlier copy gives the same ones while it runs. A confirmed
`move_count` is no signal either, because it may be part of the copy.

**What remains.** A start by the operator in the middle of a copy is not detected before `inventory` has arrived. To detect it, the
directory would have to record its log's length at every extension, with two more syncs on the commit path. Requiring `inventory` would
refuse the directory of every killed process. `test_moved_replica_refuses_a_partial_copy_without_its_inventory` is expected to fail.
