# Any replica's disk hid a stall

- **Found by** reading, during the fix of [one slow disk](n-one-slow-disk-stops-commits.md).
- **Symptom.** While a learner or a lagging voter read its disk, however slowly, the leader reported no stall and retried no block that waited for the replicas.
- **Cause.** `Bottlenecks` had one time for the `DiskProgress` of all replicas.
- **Fix.** It has one for each. A disk counts only if its replica is a usable voter that is not behind a majority, in a partition that has not logged the block. A block whose slices have finished needs such a disk in each of those partitions.
- **Test.** `only_the_disks_that_a_block_needs_explain_its_delay`.
- **Limit.** A slice does not report which partition it awaits, so any needed disk explains a wait for values. That ends with the reads of the blocks in flight.
