# K37: the preload test repeated until a block committed by reference

- **Found by** a model-run review of the tests.
- **Symptom.** A needless fallback to the whole block passed, if the log showed any suspicion or retry.
- **Cause.** On a slow host one of two shards can be suspected, and its batch cannot move.
- **Fix.** The test on processes has one shard, which is never removed, and runs once: a block commits by reference, and
  the next one whole after a restart. The simulator covers three shards. They found no defect.
- **Tests.** `preloaded_block_commits_by_reference_and_whole_after_its_shards_lose_the_batches`,
  `every_preloaded_block_commits_by_reference_without_a_fault`,
  `restart_of_a_shard_with_a_preloaded_batch_causes_only_batch_unavailable`. A rival is refused after the request timeout
  in `no_rival_replaces_a_final_block_that_lacks_a_preloaded_batch`.
