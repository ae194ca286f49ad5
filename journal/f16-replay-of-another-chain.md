# F16: `kiroa replay` committed another chain's blocks

- **Found by** a model-run test of the tools.
- **Symptom.** With files of another chain that lacked the committed height, the command committed ten foreign
  blocks and exited with 0.
- **Cause.** It compared only the block at the committed height. Overlapping files were never compared, so the
  first one won.
- **Fix.** Before it submits anything, it compares each file's highest committed block with the cluster's
  header, and compares the hashes of every new height that two files have. Blocks name no parent, so files
  without any height that the cluster has a header for need [a trusted lineage](k26-replay-without-overlap.md).
- **Tests.** `replay_compares_every_file_with_the_cluster_and_with_the_files_that_it_overlaps`.
- **Cost.** It seeks through every file before the first block, and every feeder reads the overlaps. A gap or
  a truncated file now fails before any block commits.

## A fork below an equal block

- **Found by** a model-run test of that fix.
- **Symptom.** A file whose block 1 differed was replayed, because its empty block at the committed height was equal.
- **Cause.** A block hash does not cover the ancestors.
- **Fix.** The command derives the lineage of all blocks that a file shares with the cluster, and compares that.
- **Test.** The same one, with a file that differs only in its first block.
- **Cost.** It reads and hashes the skipped blocks instead of seeking over them, also when it is repeated.

## A fork below the overlap

- **Found by** a model-run test of that change.
- **Symptom.** A cluster that was imported at height 20 replayed a file whose blocks 11 to 19 differed, and whose block 20 was equal.
- **Open.** The snapshot has one lineage, and deriving it from the file needs an earlier one, which the cluster lacks. A file
  that starts at an equal block is likewise identical for both chains. Only `--trusted-lineage` decides; requiring it always
  would end every replay without a second validator.
- **Test.** `test_replay_refuses_a_file_that_forks_below_its_overlap`, expected to fail.
