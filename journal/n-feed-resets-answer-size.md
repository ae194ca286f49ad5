# A distant subscriber read more slowly than the chain commits

**Found by.** A model-run test of the feed. The fix for slow replicas caused it.

**Symptom.** Without a fault, a Python subscriber with a backlog read 0.5 blocks/s at a round-trip time of 400 ms, instead of 7.5.

**Cause.** Each change of replica reset the answers' size to 16 KiB. A measurement ended after 2 s of wall time, which included the calls for other partitions, so the size never grew.

**Fix.** In both clients, replicas share a size limit that only a failed call resets. A replica whose call has failed gets its own limit. A measurement counts only the wait for its replica.

**Tests.** `replicas_share_a_size_limit_until_their_calls_fail` and `lagging_subscriber_measures_each_replica_and_selects_the_fastest`, in both clients. `test_subscriber_with_a_backlog_leaves_a_slow_replica` checks the size across a real change of replica; Rust has no such test.

**Cost.** The first call to a slow replica can take the call's timeout of 5 s. The size still has to grow at the start, which [delays a distant subscriber](n-feed-reads-partitions-in-turn.md).
