# A restored devnet stores a genesis that it cannot check

- **Found by** a model-run test of [the restore of a devnet](f139-block-file-after-restore.md).
- **Symptom.** With a block file that lacked blocks up to the restored height, the first `--genesis` was stored, and the chain's own was then refused as another one.
- **Cause.** A comparison that could not be made counted as passed.
- **Fix.** The devnet refuses, names the block file, and stores nothing. Without those blocks neither the sequencer nor a new index can use a genesis anyway.
- **Test.** `restored_devnet_stores_no_genesis_that_it_cannot_check`. The script expected the devnet to serve from an empty block file, from which no gateway can build an index.
