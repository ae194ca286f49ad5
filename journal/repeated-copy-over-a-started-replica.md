# A repeated copy replaces the log of a started replica

**Found by.** A model-run test of the operator's tools, by reading.

**Symptom.** A second `rsync` of a moved sole replica's directory ran after the node had started. The node acknowledged blocks up
to height 4, and after a restart of every node the cluster was ready at height 2. `kiroa up` starts the node as soon as the first pass ends.

**Cause.** `rsync` renames the old log over the one that the node has open, and replaces every file that could show it.

**Fix.** Before a sole replica acknowledges its first block after a start, it creates a hard link to that block's segment. The link's
name has the block's position, so no earlier copy has that name. A start refuses a log that ends before that position, and names
the rename that restores the segment. The position is that of a block, not the end of the log, so a current disk still opens
over a stale replica that has logged only promises.

After each sync and in each scrubbing step, the replica also compares its open segment with the file of that name. If they differ,
it saves the segment under a link's name, and exits without an acknowledgement. It changes no file that the copy wrote.

**Reverted.** An earlier fix wrote the replaced files back. A replica cannot tell an accident from an operator's repair, so a stale
one erased a current disk that was mounted late, and another recreated the deleted copy of an abandoned move.

**Tests.** `repeated_copy_over_a_started_replica_loses_no_block`, and those in `crates/storage/tests/replica/links.rs`.

**What remains.**

- A copy that writes in place, as `cp` does, overwrites the link's content too. A copy after the linked segment has left the log
  replaces the only checkpoint that the log continues. In both cases the next start refuses the directory, but the later blocks are gone,
  unless the scrubber has saved the state from memory.
- A replica that has begun another segment keeps running. Its scrubber saves the state from memory, but drops the replaced segment
  and its link, with their retained blocks. A checkpoint that completes before that pass leaves the copied `headers` invalid until the pass.
  An exit was not tried, because it would lose the state too if the copy then deleted the link.
  `older_copy_over_a_sealed_segment_loses_no_retained_block` is expected to fail.
- `rsync --delete` over a stopped replica, or one that is killed before its next check, leaves exactly the files of the first copy.
  Those must open, so no format can refuse them. `test_repeated_copy_that_deletes_other_files_loses_no_block` is expected to fail.

**Cost.** For a sole replica: two `stat` calls for each sync, and up to two directory syncs after a start. A copy that does not preserve
hard links has a segment twice if the replica started in it.
