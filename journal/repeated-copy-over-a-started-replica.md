# A repeated copy replaces the log of a started replica

**Found by.** A model-run test of the operator's tools, by reading.

**Symptom.** A second `rsync` of a moved sole replica's directory ran after the node had started. The node acknowledged blocks up
to height 4, and after a restart of every node the cluster was ready at height 2. `kiroa up` starts the node as soon as the first pass ends.

**Cause.** `rsync` renames the old log over the one that the node has open, and the node kept appending to the unlinked file.

**Fix.** A sole replica keeps its state files open and does all I/O through those handles. After each sync of the log, with each
probe of the disk (every 500 ms when idle), each scrubbing step and before a clean stop, it compares their inodes with the names.

- A replaced or unlinked file is copied back from its handle before the append returns. The scrubber's repair alone would not do:
  it cannot retire a segment with an uncommitted block, which commits only after the acknowledgement, and it loses the receipts.
- A directory that was deleted or replaced as a whole is locked and filled in the same way.
- `cp` and `rsync --inplace` keep the inodes, and show as an old `extent` or as an `inventory`. The replica rewrites the extent, so that
  a start refuses the old log, and begins a scrubbing pass, which repairs the state from memory. A clean stop runs one without pacing.
- The node records its `move_count` again, which the copy lowers after a second move.

The tests also found that a clean stop listed the unsynced length of a segment that a repair had just begun. A power loss then made the
start refuse the directory. The stop now syncs that segment.

A replica with peers is unchanged: to them, replaced files are one old disk.

**Cost.** One descriptor for each file, and for each sync one `stat` of about 2 µs for each: 7 in a new directory, about 40 with 1 GiB of log.
Only the last 64 segments are held; older ones are left to the scrubber. Blocks wait while files are copied back, which needs space for
the largest. After a foreign write, the clean stop reads all files within its limit of 2 s, and otherwise counts as a crash.

**What remains.** The process can end between the copy and the repair.

- If it is killed before its next check, it opens as the old copy. No fix can keep those blocks: the kernel frees the unlinked files
  with the process, and after `rsync --delete` the directory equals the first copy byte for byte, from which the node must start.
  Hard links in the directory would be deleted too. Without `--delete`, a further marker could only refuse the start, and was not built.
- If it ends later in the repair, the start refuses the directory. After an overwrite in place, the old bytes exist nowhere, so the
  repair is a checkpoint. As with any damage, the replica acknowledges blocks meanwhile, and the checkpoint needs the commit of each block in the
  damaged segment. A clean stop directly after an acknowledgement precedes that commit, and was seen to end in this refusal.

**Test.** `crates/storage/tests/replica/foreign_writes.rs`, and `repeated_copy_over_a_started_replica_loses_no_block` with processes.
`test_crash_before_the_repair_of_a_repeated_copy_loses_no_block` is expected to fail.
