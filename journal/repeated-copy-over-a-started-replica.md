# A repeated copy replaces the log of a started replica

**Found by.** A model-run test of the operator's tools, by reading.

**Symptom.** A second `rsync` of a moved sole replica's directory ran after the node had started. The node acknowledged blocks up
to height 4, and after a restart of every node the cluster was ready at height 2. `kiroa up` starts the node as soon as the first pass ends.

**Cause.** `rsync` renames the old log over the one that the node has open.

**State.** Open. The manual now copies under another name and renames the copy, so that a further pass touches no file in use.

One fix was built and reverted. The replica held its files open, compared their inodes with their names after each sync, and wrote back
any that were replaced or unlinked. A review and a model-run test of storage found that it was worse than the bug:

- A replica on a stale directory erased the current disk when that was mounted or renamed back, and with it the only copy of the blocks.
- It recreated the deleted copy of an abandoned move, which then acknowledged blocks that were lost.
- It took each upgrade's new `identity` and `manifest` for foreign files, and restored the old ones.
- Under load it missed a `cp` of a copy without an `inventory`, and a clean stop soon after a detected one left the log damaged.
- A scrubbing pass could end without finding the overwritten segment, and a kill just after a restore left an old `move_count`.

The first two follow from the design: a replica cannot tell an accident from an operator's repair, and newer files can arrive
before the `extent` that identifies them. It also could not help a process that was killed before its next check.

These fixes were considered, and none was implemented:

- A check of the log's link count after each sync stops later acknowledgements, but the earlier blocks are already gone from the
  disk, and the exit would end the last process that has them.
- Hard links would keep the replaced files, but not against `--inplace` or `cp`.
- `kiroa up` could start the node only after a rename. The direct copy that earlier manuals describe would then wait for ever.

**Test.** `test_repeated_copy_replaces_no_log_of_a_started_replica` is expected to fail.
