# F19: an old damaged header disabled the repair of recent ones

**Found by.** A model-run test of storage.

**Symptom.** With a flipped bit in an old and a recent header, or a deleted `headers`, a single replica never
started again.

**Cause.** Only the lowest damaged height was tracked and repaired, and its repair needed an intact parent.

**Fix.** The storage keeps the filed headers that a start needs in memory, and each pass compares and rewrites them
whatever else is damaged. Two leads were real too. A lagging peer refused a repair because the request named the
watermark; requests now also name the next intact header, which proves the same lineage. A transient read error
stayed reported; an intact read now clears it.

**Tests.** `headers_that_a_start_needs_are_repaired_without_a_peer_beside_older_damage`,
`lagging_peer_supplies_a_damaged_header`, `transient_read_error_is_reported_only_until_the_next_pass`.

**Cost.** 256 headers in memory.
