# A sole replica acknowledged blocks into a deleted segment

**Found by** a model-run test of [the fix for a repeated copy](repeated-copy-over-a-started-replica.md).

**Symptom.** `rsync --delete` of an older copy removed a running replica's current segment. It acknowledged two more blocks, and after a clean
restart the cluster was ready at the copy's height.

**Cause.** The replica noticed only a replaced segment, not a missing one.

| option | result |
|---|---|
| Exit | Rejected. Only the running process can still save the state. |
| Write the segment again under its name, and continue in it (`adeb0aa`) | A `cp` that followed the deletion overwrote it, and acknowledged blocks were lost silently. |
| Copy it to a hard link with a unique name (`3e42cad`) | Safe, but a restart was refused until the operator renamed the link. Links were deleted with the moves by copying. |
| Begin a new segment and a [repair](one-repair-for-all-files.md) | The append returned although its block was in no named file, so a crash before the repair's checkpoint lost acknowledged blocks. It also missed a segment that was deleted when full, because the next append rotates before it syncs. |
| Acknowledge nothing until the repair ends | Not built. It stalls for a checkpoint, and does not save the earlier blocks of the segment. |
| Write the segment again under its name, and continue in a new one | Chosen. A crash needs no operator, and a later older copy leaves a gap, which is refused. |

The restoration is part of every rotation, and a sync or the idle probe that finds the file unlinked rotates.

**What remains.** A crash between the deletion and the next sync or probe, at most 0.5 s under a leader, loses the segment: its only copy is an
unlinked file. The same holds for an earlier segment or the checkpoint until the repair ends, because their only copy is in memory. The start is
then refused.

**Tests.** `deleted_current_segment_is_restored_by_a_sync_or_a_probe_before_a_crash`,
`older_copy_that_deletes_or_replaces_the_current_segment_loses_no_synced_block`.

**Cost.** One `stat` call for each sync, probe and rotation.
