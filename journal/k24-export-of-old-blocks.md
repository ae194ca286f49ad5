# K24: `export --height` could not undo blocks of 0.1.0

**Found by.** A documented limit, listed by a model-run review.

**Symptom.** `format 1 has no old value to restore`, for a retained height from before the upgrade.

**Cause.** The export always went backward from the current state, and 0.1.0 logged no old value of a deleted or replaced record.

**Fix.** If the block after the height has format 1, the export starts from the checkpoint and replays forward.

**What remains.** Below the checkpoint, such a block's old values are in no file that the manifest describes. The previous
checkpoint file may still have them, but its table of contents is gone and the next checkpoint overwrites it. The error names the
lowest height that can be exported. A first test that required every height failed for this reason.

An export from nodes of another version, whose answers do not decode, now names that cause.

**Test.** `every_height_that_the_files_of_a_release_determine_is_exported`.

**Cost.** One more request for each partition.
