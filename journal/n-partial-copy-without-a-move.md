# A sole replica opened an incomplete copy of its directory

**Found by** a model-run test of [the fix for moves](f63-moved-sole-replica.md).

**How it showed.** A killed sole replica's directory was copied to a new disk, and the node started before the end of the copy. It dropped the blocks that had not arrived.

**Cause.** Nothing recorded where the log ends, so a short or missing last segment looked like a torn tail.

**Fix.** A sole replica keeps the file `extent`: its last segment, that file's length and the synced position. It overwrites the file after each sync of the log, and syncs it before the acknowledgement if the segment or the length has changed. A start refuses a shorter log, and a missing or short `extent`. So a copy is refused if it lacks a file of the log, or the end of one, with an acknowledged block.

No crash causes a refusal. Each value is written after the sync that makes it true, it fits one sector, and recovery lowers it durably before it cuts the torn tail. A directory of a release has an earlier manifest, beside which `extent` is ignored; the upgrade writes `extent` before the manifest. A corrupt one of full length is ignored too.

**Rejected.** The same check for a replica with peers: the protocol already treats its disk as possibly old, and a refusal would quarantine a prefix that `kiroa recover` can use.

**Tests.** `copy_with_missing_or_short_files_is_refused_after_a_kill_or_a_power_loss`, `copy_into_a_preallocated_segment_is_refused_after_a_kill`, `copy_of_a_killed_replica_is_refused_until_its_log_has_arrived`. The tests that crash at every disk operation now also run as a sole replica.

**What remains.** Two copies that have files of full length:

- *Over an earlier copy.* Let A be the directory after a crash at height 3, and B the same one at height 8. A must open. Until a copy of B over A has changed a byte, it is A, so no format can refuse it. `partial_copy_over_an_earlier_copy_is_refused_while_a_node_or_a_client_knows_a_later_block` covers the cases with other evidence.
- *Into preallocated files, after a power loss.* The synced position in `extent` can then be as old as the kernel's write-back time. The copy that has reached any later frame has the bytes of a power loss at that frame. Only a second sync in each commit would separate them.

A missing `salvage` is not detected either; it holds no part of the state.

**Cost.** For a sole replica only: a write of 40 bytes after each log sync, two more syncs for each segment, and three for each start. The first segment after a start grows in powers of two, with up to 14 more syncs.
