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
