# A commit freed the empty batch of later blocks

**Found by** simulator seed 57007670, in which a block missed 300 ms without a fault.

**Cause.** A shard stores a run once for each digest. The empty batch was preloaded for several blocks, and the first commit freed it. Each later block waited for a poll and a backup.

**Fix.** A shard that lacks a run without transactions builds the empty batch, and uses it if the digest matches. It stores nothing more.

**Test.** `equal_batches_that_are_preloaded_for_successive_blocks_need_no_backup`, which was an expected failure with 83 backups.

**Remains.** Equal batches with transactions are still freed together. [Counting their uploads](sweep-after-progress-based-demotion.md) kept the batch of a repeated call for too long.
`equal_batches_with_transactions_that_are_preloaded_for_successive_blocks_need_no_backup` is expected to fail.
