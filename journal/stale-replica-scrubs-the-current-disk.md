# A stale replica's scrubber damages the current disk

**Found by** the regression test for the reverted fix of a [repeated copy](repeated-copy-over-a-started-replica.md).

**Symptom.** A sole replica ran on a stale directory, and the current one was renamed into its place. After a scrubbing step,
a start refused the current directory: `synced log data at position 16384 is missing`.

**Cause.** The replica locked one directory, but opened files by path. The scrubber took the current manifest for damage and wrote its own.

**Fix.** Each operation on a name first checks that the path still refers to the locked directory. Each scrubbing step of a sole
replica checks that `extent` is not beyond its own log. Either failure ends the node.

**Limit.** Files that are copied in before their `extent`, or whose log is no longer than the running one, still count as damage.
Their source is untouched: stop the node and copy them again.
`current_files_that_a_stale_replica_scrubs_during_their_copy_never_open_at_a_lower_height` scrubs after each file of such a copy.

**Tests.** `stale_replica_changes_no_current_directory_that_replaces_its_own` and `stale_replica_scrubs_no_current_files_that_replace_its_own`.

**Cost.** Two `stat` calls for each open, rename, removal or listing, and none for a write or a sync. A sole replica reads `extent` in each step.
