# F72: finalized proposals passed the bounds on memory

- **Found by** model-run tests of stress and execution.
- **Symptom.** 22 blocks of 60 MiB were pending, and shards kept the preloaded batches of committed proposals.
- **Cause.** The byte limit applied only when a block arrived, and a batch got its height only at the assignment
  of a final block.
- **Fix.** Finalizing gets `busy` while the final blocks would exceed 512 MiB. The coordinator tells the shards
  when a preloaded proposal becomes final, and they give its batches its height. A shard that misses that
  message keeps them until its store evicts them.
- **Tests.** `finalized_proposals_count_against_the_byte_limit_of_final_blocks`,
  `batch_of_a_proposal_is_freed_only_if_that_became_final`, `finalizing_a_preloaded_proposal_notifies_its_shards_at_once`.
- **Cost.** One more message to each shard of a finalized preloaded proposal.
