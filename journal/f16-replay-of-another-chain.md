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
- **Cause.** Any equal block counted as an overlap, but unrelated chains have equal empty blocks. Files were not compared with
  each other below the snapshot either.
- **Fix.** An overlap must have a transaction, or cover every block from height 1. Files are compared at every height for which
  the cluster has no header.
- **Tests.** `replay_takes_no_overlap_of_only_empty_blocks_as_evidence`, `replay_compares_the_files_with_each_other_below_the_snapshot`.
- **Cost.** A correct file needs `--trusted-lineage` too if its overlap is empty. The exception is a snapshot that still has the
  genesis root, from which a file that starts at height 1 derives the snapshot's lineage:
  `replay_derives_the_lineage_of_a_snapshot_that_has_the_genesis_state`. The two inputs that the first test used to accept
  are now in `replay_commits_files_without_evidence_with_the_lineage_that_its_refusal_prints`, with the same check of the final root.

## What no check can decide

Let the cluster have B1, X2 and the file X2, A3, where X2 has transactions. The file of the chain A1, X2, A3 has the same
bytes as that of the chain B1, X2, A3, which must be accepted. Every block is valid on every state, so both chains exist.
The command's only inputs are the file and the cluster, so it gives both the same verdict. The same holds for a file that forks
above the committed height. Only `--trusted-lineage` adds the missing fact, so
[an overlap no longer counts as evidence](header-hash.md#what-a-replay-can-prove).

| considered | why it is no fix |
|---|---|
| Always require the flag | It ends every replay without a second validator, or operators pass the printed value, which checks nothing. |
| Compare the nonces of the file's transactions with the state | Forks of one mempool have the same transactions. The tests' chains differ only in the fee recipient, and a correct block may have any nonce. |
| A genesis root in the snapshot | It checks only files that start at height 1, and released snapshots have none. |
| A parent lineage in the block file | Released files have none, and neither `kiroa pack` nor a consensus engine's writer knows it. |
