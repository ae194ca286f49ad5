# A rebuild removed a committed last block that had a zeroed sector

- **Found by** a model-run test of [the recovery of the block log](n-block-log-recovery.md).
- **Symptom.** The checksums were copied before the last block, as the manual advises. One sector of that block was zeroed, and the rebuilt network lacked its 40 payments.
- **Cause.** Both files equal those of a power loss during the append, and only the files were consulted.
- **Fix.** The cluster differs: a block is appended only after its parent has committed. If the cluster lacks the parent, zeroed sectors count as damage, and the start is refused with the offset at which to truncate.
- **Test.** `damage_after_an_earlier_copy_of_the_checksums_is_refused`, which had left out this case.
- **Cost.** A rebuild from files that a power loss has really torn needs that truncation.
- **What that missed.** A cluster that was restored at exactly the parent, or a new one if the block is the first, has the height of the original after a power loss. And zeros in the block's last sectors passed on any cluster.
- **Second fix.** The header of the checksum file names the history of the cluster for which the blocks are appended, and each start rewrites it. Only that cluster proves, by being at the parent, that the block never committed.
  A file without checksums may end with unwritten sectors only if its cluster has itself committed the parent.
- **Rejected.** A synced record before each append: it costs a third sync for each block, and a copy can fall within an append. An empty first block on each new cluster: it misses a recovery.
- **Tests.** `zeroed_sector_is_damage_for_another_cluster_at_the_parent`, and on processes `new_or_restored_cluster_refuses_a_last_block_with_a_zeroed_sector`.
