# A sole replica acknowledged blocks into a deleted segment

**Found by** a model-run test of [the fix for a repeated copy](repeated-copy-over-a-started-replica.md).

**Symptom.** `rsync --delete` of an older copy removed a running replica's current segment. It acknowledged two more blocks, and after a clean
restart the cluster was ready at the copy's height.

**Cause.** The replica noticed only a replaced segment, not a missing one.

**Fix.** At each sync, scrubbing step and clean stop, it copies a missing current segment to a link, and continues there. An exit was rejected, because
only the running process can still save the state if the copy has also replaced an earlier segment.

**Rejected.** `adeb0aa` recreated the segment under its own name. In a model-run test, a `cp` that followed the deletion overwrote it, and
acknowledged blocks were lost silently.

**What remains.** A restart before the scrubber's repair is refused, and names the link. If an earlier segment was replaced too, its blocks are gone.

**Tests.** `deleted_current_segment_is_saved_before_an_acknowledgement`,
`older_copy_that_deletes_the_current_segment_is_refused_after_a_sync_or_a_clean_stop`.

**Cost.** One more `stat` call for each sync of a sole replica.
