# The inventory of a repeated copy prevented a later start

**Found by** a model-run test of storage.

**Symptom.** The scrubber repaired a repeated copy. After a much later kill, the intact directory was refused for a missing segment.

**Cause.** The copied `inventory` stayed, and a start required its last segment, which had left the log.

**Fix.** The start ignores a segment before the manifest's start of the log.

**Test.** `inventory_of_an_expired_segment_prevents_no_start`.

**Open.** While that segment is in the log, the start is refused until `inventory` is deleted. The inventory has only a digest, so a later
segment looks like an earlier one, and ignoring it would accept an incomplete copy. `inventory_of_an_earlier_stop_prevents_no_start` is expected to fail.

**Cost.** None.
