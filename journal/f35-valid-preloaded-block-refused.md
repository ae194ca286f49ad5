# F35: a valid preloaded block got `invalid_request`

- **Found by** model-run tests of the clients and of the core's leads.
- **Symptom.** A block without batches was refused, and so was one on a shard that a new leader did not know,
  even if it was committed.
- **Cause.** A block needed one run, and the check of shard identifiers preceded the match with committed
  blocks.
- **Fix.** No references mean the empty block. An unknown shard gives `batch_unavailable`, like any shard
  without the batch.
- **Tests.** `preloaded_block_may_be_empty_or_name_an_unknown_shard`. It replaces two cases of
  `blocks_and_queries_above_each_limit_are_refused_p5` that expected the refusals.
- **Cost.** A block with a mistyped shard is final until it is sent whole.
