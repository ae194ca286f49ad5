# K25: any damage rewrote every segment

**Found by** a model-run review of [segment files](segment-files.md).

**Symptom.** One flipped bit made a replica merge its whole state, which takes minutes for a large one, and a clean stop waited for that.

**Cause.** [One repair for all files](one-repair-for-all-files.md) kept its promise, that a start succeeds afterwards, by trusting no file.

**Fix.** The promise needs only that every file is checked after the damage. A damaged segment is merged alone. For damage in the log, only the segments below the next
log segment are merged, which is none if the block was only retained. Then passes over all files run without pacing until one finds nothing new.

Files of another state have valid checksums. So a missing or replaced `identity`, manifest or salvage list, or a wrong `extent` or recent header, still rewrites everything, and so does damage in the
current log segment, which every segment needs. A wrong checksum in one of the first three only rewrites that file (`repair_of_a_flipped_bit_in_a_small_file_replaces_no_segment`).

**Wrong guess.** That the check could have the pace of a checkpoint. It holds the log, and at one step every 100 ms it took longer than the rewrite of a small state.

**A race in a test.** `sole_replica_restarts_as_soon_as_deleted_segments_are_reported_as_repaired` waited for `kiroa_damaged_files` to be 0. With retained blocks in the deleted
files, that held only between the repair and the next pass, which names them as lost. The check after a repair shortened that time, and the test failed once in 22 runs even after the check left out
the salvaged blocks. It now sets `storage.retained_block_count=0`. A start still needs every deleted file until the repair ends.

**Tests.** `repair_of_a_segment_file_replaces_no_other`, `repair_of_a_block_that_no_segment_needs_replaces_no_segment`.
Two older tests now request or finish the repair that they relied on.

**Cost.** A repair still reads every file once, or twice if it finds more, on one thread. A clean stop waits for that. Its duration on a large state was not measured.
