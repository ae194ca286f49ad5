# A segment that was truncated after its last frame prevented a start

**Found by** a model-run test of the operator's tools.

**Symptom.** A running sole replica's current segment lost only unused bytes. Scrubbing reported nothing, and the next start refused
the log as an incomplete copy.

**Cause.** `extent` requires the file's length, which the scrubber did not check.

**Fix.** Each scrubbing pass and a clean stop restore the length. After a kill before either, the directory still looks like an
[incomplete copy](n-partial-copy-without-a-move.md), and starts once `extent` is voided.

A model-run test of this fix found that it erased a longer log that had been copied over a stale replica's. It now only extends the
file, and not from within a sector of its earlier use: `clean_stop_keeps_a_longer_log_that_was_copied_in_place`.

**Tests.** `segment_that_is_truncated_within_a_sector_of_zeros_is_extended`,
`segment_that_is_truncated_after_its_last_frame_is_extended_by_a_scrub_or_a_clean_stop`.

**Cost.** One `stat` call for each pass.
