# F121: keys with a common prefix doubled a replica's memory

**Found by** a model-run test of storage. A sender paid addresses whose keys share five bits. At the store's limit the replica peaked at 1,198 MiB of 640, and under a cap it was killed again at every start.

**Cause.** A page-out held a whole stripe as exported records and as encoded segments, beside its table. The budget took a stripe for a 32nd of the store. Checkpoints and transfers did the same with a
resident segment that had grown, and the merge of a paged segment with its overlay.

**Fix.** `Store::iter_merge_ranges` divides a resident range by its record counts. Each part is exported at the then committed version, written, and dropped; one manifest adopts all parts. A page-out keeps
only each part's index, and an overlay of later changes whose hashes come from the resident table. `MemoryUsage::merge_bytes` reserves what still grows with skew: that index, and the copies of the largest overlay.

**Rejected.** Reserving twice the largest stripe lets a sender page out two thirds of everyone's records. Following the cursor through the new files, as a paged merge does through its bytes, would read the disk under the stripe's lock.

**Tests.** `merges_of_keys_with_a_common_prefix_hold_one_segment_at_a_time`, `a_stripe_is_paged_out_in_parts_while_blocks_commit_and_nothing_is_read`, `overlay_in_one_segment_leaves_room_for_its_merge`.

**Cost.** A merge in a stripe of over 250,000 resident records first counts those of its range, in 16 steps under the read lock.
