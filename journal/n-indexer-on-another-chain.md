# The example indexer resumed on another chain

- **Found by** a model-run test of the clients.
- **Symptom.** After the cluster went back from a wrong block, the indexer kept a balance of the removed block and exited with 0.
- **Cause.** It resumed by height alone.
- **Fix.** It stores the hash and the lineage of each block. A new block must derive from the stored lineage, and a skipped block of the file must have the stored hash. An older database gets its last version from the feed, if the state root matches.
- **Tests.** `test_indexer_refuses_to_resume_on_another_chain`.
- **Cost.** One more table, and a hash of each skipped block.
