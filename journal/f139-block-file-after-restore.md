# After a restore, the sequencer accepts any block file

- **Found by** a model-run test that followed the manual.
- **Symptom.** It committed the later blocks of another network's file. With a file that ended below the restored height, it wrote a gap and never started again.
- **Cause.** It compared nothing while the cluster was at its base.
- **Fix.** A file that begins at or below the base must have the cluster's last block, and be of its chain: by the [recorded header hash](f136-damaged-block-file.md), or by the lineage from
  the genesis. With neither, it commits no transaction from the file. A missing file is refused above height 0; an empty one begins a new log.
- **Wrong guess.** Comparing the block at the base looked sufficient. A block's hash does not cover its parent, so the empty blocks of two chains are equal.
- **Tests.** `restored_cluster_continues_only_a_complete_log_of_its_own_chain`, `restore_brings_back_the_state_the_blocks_and_the_index`.
- **Cost.** Without checksums, the first start after a restore computes the genesis root.
