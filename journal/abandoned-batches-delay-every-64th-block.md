# Abandoned preloaded batches delayed every 64th block

- **Found by** a model-run test of the core. With 450,000 never-ordered transactions on each of two shards, and 32 Mbit/s to the leader, two blocks after each change of the seed took 400 to 730 ms instead of 6. [Early summaries](summaries-before-ordering.md) caused it.
- **Cause.** A shard summarized its 256 newest batches again for every seed, however old they were. Early reads and records already ended after three commits.
- **Fix.** Summaries have the same bound.
- **Cost.** A batch that is ordered more than three blocks after its arrival, and across a change of the seed, sends its summary after the ordering.
- **Test.** `batch_that_several_blocks_have_omitted_is_not_summarized_for_another_seed`.
