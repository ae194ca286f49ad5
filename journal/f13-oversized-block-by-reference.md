# F13: a block just above 64 MiB committed by reference

- **Found by** a model-run test of execution.
- **Symptom.** A block that was refused when encoded committed as a manifest or preloaded.
- **Cause.** The check summed the runs, without the block's 44-byte prefix and the length of each batch that
  starts a run.
- **Fix.** Manifests and the sizes that shards report include both. The reported sizes also replace a block's
  stated or estimated size in the limits on pending bytes; a preloaded transaction had counted as 177 bytes
  until its commit. Until the summaries arrive, only the shards' stores bound such blocks.
- **Tests.** `preloaded_block_above_the_limit_is_refused_and_frees_its_height`,
  `p5_runs_above_the_block_limit_are_refused_whatever_their_sender_stated`,
  `confirmed_sizes_replace_the_stated_ones_in_the_byte_limit`.
- **Cost.** The meaning of one field of the node protocol.
