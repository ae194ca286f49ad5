# F131: replicas with different damaged buckets of one segment never repaired each other

**Found by** a model-run test of storage at its limits.

**Symptom.** Three paged replicas each had one flipped bit in their file of the same range. Every record was intact on two, but commits stopped for good.

**Cause.** A replica asked for its whole segment, and a peer served any range only by merging its whole segment.

**Fix.** `IntactRecords` checks each bucket of a damaged file against the file's index. A replica asks only for the damaged buckets, and a peer serves a range
that its own damage does not touch. The overlay has every key that changed since the file was written, so a peer's records of any later version can take
the place of the stored bucket. The parts of one segment may therefore come from different peers and versions, and the merge still compares the result with the tree.
The request is the old one, so peers of the last release answer it unless their own file is damaged.

**Rejected.** One version for all parts: under load it is pruned before a second peer is asked.

**Test.** `running_replicas_with_different_damaged_buckets_of_one_segment_repair_each_other`.

**Cost.** A peer reads its segment for each bucket. With more than 64 damaged buckets, or a damaged index as well, a replica needs the whole segment from one peer.
