# F77: reused log files never shrank

**Found by.** A model-run test of the operator's tools.

**Symptom.** Occasional blocks of 62 MiB left 16 of 35 files above 64 MiB, and the directory above its documented
bound.

**Cause.** A frame may extend a segment, and the file was reused at that length.

**Fix.** A released segment is cut to the segment size before it becomes a spare.

**Tests.** `file_that_held_a_large_frame_shrinks_before_it_is_reused`.

**Cost.** A truncation and a sync for each released segment, in the checkpoint job. A segment's last frame extends
its file again.
