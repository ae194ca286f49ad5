# K19: a lagging replica queued 1 GiB of outputs

**Found** as a known issue, and reproduced by a model-run test of storage: a replica with 224 MiB lagged behind larger peers, and reached 1,405 MiB.

**Cause.** Outputs, contributions, staged versions and fetched records had constant bounds. Two more holes showed after those were closed. Staging waited only *while* a merge ran, so each finished merge let a block in, which
added more than the merge had freed. And the cache was trimmed only at the end of a call, so one block could open every bucket of the state.

**Fix.** They reserve from the [pool](memory-pool.md). A full store stages nothing until no merge can free any of it, and a call trims the cache between its rounds of reads.

**Rejected.** Evicting uncommitted outputs: no peer has them, and the leader's retries add load.

**Tests.** `lagging_replica_stays_within_its_pool_and_fetches_what_it_dropped`, `replica_that_cannot_log_stages_only_what_its_pool_holds`, `seeds_pass_every_check_with_a_pool_of_a_few_versions`.
The two unit tests of the constant bound in `collected.rs` became `committed_outputs_yield_to_other_consumers_from_the_lowest_height_on`.

**Cost.** A replica that lags fetches records earlier, and one whose merges are slower than its changes waits for them instead of growing.
