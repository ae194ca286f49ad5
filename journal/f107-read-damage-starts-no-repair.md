# F107: damage that a read had found started no repair

**Found by** a model-run test of storage at its limits.

**Symptom.** A query or a peer read a log block with a flipped bit. The replica logged it and repaired nothing. A sole replica could not start after a clean
stop, and the refill of a second replica failed at that block until scrubbing had reached it.

**Cause.** Each reader decided by itself whether to request a repair. `read_blocks`, the reads of salvaged blocks and the export of stored segments did not.

**Fix.** `Storage::report_damage` is the only function that records damage. It takes the site (log position, segment, salvaged block, header, or the
directory), ignores what a requested repair covers, and selects the repair. The three readers call it.

**Rejected.** Calling the old `request_repair` from each read. It restarts the repair, so a peer that repeats its request would have kept it from ever ending.

**Tests.** `read_of_a_damaged_block_starts_one_repair_and_then_a_request_to_the_peers`, `export_of_a_damaged_segment_file_starts_its_repair`.

**Cost.** A transient read error in the log now causes a repair, as it did during a pass. A refill still waits for the repair of the source.
