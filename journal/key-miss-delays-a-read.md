# A miss of stored keys delayed a read by a second

**Found by** the simulator: seed 54013242 at `a83484bb` missed the cadence of 300 ms.

**How it showed.** After a short outage of a link, a read by digest overtook its `StoreKeys`, and the partition's only replica answered `UnknownKeys`. The slice then stayed in `AwaitingValues`.

**Cause.** The shard repeats such a read with its keys, but `PartitionRead::start_request` skips a replica whose earlier request may be in transit. It infers that from the link's backlog,
which can outlast the reply. With no other replica to ask, it only restarted the timer, and the next request was due after `max_hedge_delay`, 1 s.

The defect is older than the priority of `StoreKeys` (`d36302d4`): the test's scenario misses the cadence in 13 of 300 seeds at `36d0cf22`, and in 20 of 300 just before the fix.

**Fix.** A request that got `UnknownKeys` no longer counts as in transit. Other refusals already shorten the timer, in `handle_failure`.

**Rejected.** Ignoring the backlogs after a miss: the repeated read could then join an unanswered request to another replica on a slow link.

**Test.** `read_is_repeated_at_once_if_the_only_replica_lacks_its_stored_keys`.
