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

**Cost.** The stop hashes up to one log segment. After a killed old process, `up` needs a restart or a confirmation.

A model-run test of this fix found that a file of another owner failed the stop, because the inventory opened every file for writing. It
now only reads, and omits unreadable files that are not the state's: `inventory_tolerates_foreign_files_and_ends_at_the_next_start`.
The same test objected to the wait after a killed process. It stays: the times of a renamed directory also occur in the middle of
an `rsync` over an earlier copy, where a start would lose blocks.
