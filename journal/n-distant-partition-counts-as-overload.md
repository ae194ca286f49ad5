# A distant partition counted as overload

**Found by** a model-run test of the overload rules.

**How it showed.** One partition of an idle cluster had a constant round trip of 40 to 320 ms. A killed leader was replaced after 3.8 s,
a slow one was kept, and a paused shard delayed a block by 7 s. With every partition that far, all took under a second.

**Cause.** One base latency served all partitions, so the nearest set it and the others were late in every round. The rules of
[K13](k13-overload.md) made that a sustained lag. A replica without a measured latency also counted as zero, so the first base of a
partition with three replicas was too low.

**Fix.** Each partition has its own base, which starts once a majority has a measured latency. The takeovers take 0.4 to 0.6 s.

**Tests.** `constant_latency_difference_between_partitions_is_no_load` and
`replica_without_a_measured_latency_does_not_count_towards_the_majority_latency`.

**Cost.** None. A lasting rise of a partition's latency still counts as lag until the base has followed it, by 10 ms a second.

**Unexplained.** In one of 37 runs after the fix, on a machine that was busy compiling, a block waited for the whole pause of a shard, 10 s. Its logs
were not kept. Real sustained lag may be the cause: after eight pauses of the coordinators of 0.4 s, the same fault cost 6.9 s.
