# K7: a survivor could not be exported beside newer checkpoints

**Found by.** A documented limit, listed by a model-run review.

**Symptom.** After the loss of most disks of a partition, the export failed with `has no data for SegmentsUpTo` if every
checkpoint of another partition was above the survivor's last block.

**Cause.** A restarted replica could only replay its checkpoint forward, although write sets are reversible.

**Fix.** It serves the newer checkpoint too, and the exporter undoes the blocks down to the survivor's height. Undoing from the
current state was tried first; the checkpoint has fewer blocks to undo, each of which may be damaged or of 0.1.0.

**What remains.** If the survivor is further behind than the other partitions' retained blocks reach, no file has their
state at its height: both checkpoint files are overwritten in turn, and the log is gone. The error says so. A block that
only the lost disks held is gone too, because no other node stores a partition's output.

**Test.** `stale_survivor_is_exported_beside_newer_checkpoints`.

**Cost.** None.
