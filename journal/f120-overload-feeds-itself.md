# F120: a backlog on a saturated link ended in backups and retries

**Found by** a model-run test at the limits of load.

**How it showed.** With replica links of 15 Mbit/s, commits stopped after 7 to 18 of 100 blocks. At 100 Mbit/s, backups had 14 to 21 times their bound.

**Cause.** A shard whose outputs waited for the link seemed slow, and so did its probes. It then counted as lost, so its slices got free backups and its
serial executor a retry. Their messages joined the same queue, behind those of the retired attempts, and the next shard was suspected.

**Fix.** One rule, in `pipeline/bottlenecks.rs`: work that waits in a queue which all shards share, and which advances, is not repeated.

- The evidence is `DiskProgress`, or a poll in which most shards have an old transfer that advances. The last shards in such a queue are not slower than the first, so it lasts 8 s.
- A backup of a reachable host is always charged. Under congestion it needs credit, at three times its size.
- A long queue halves the window.
- Links drop the waiting messages of attempts that have ended. Outputs of a committed block stay, for a lagging replica.

**Rejected.** Never replacing a host whose own transfers advance: one shard on a slow link would then hold its chain. Bounding the window by the latency of its blocks:
lookback adds latency by design, so that could cost peak throughput. Halving the window at each retry: it would slow the recovery from a dead shard.

**Wrong guess.** Only answers to the current poll counted at first. On thin links of the shards they arrive after its 20 ms, so no congestion was seen.

**Results,** single runs with blocks of 20,000 transfers, on four cores of a busy machine:

| links | blocks | before | after | one block at a time |
|---|---|---|---|---|
| replicas, 100 Mbit/s | 100 | 52 to 70 s, 690 to 1,062 MiB of backups | 23 s, 46 MiB | 31 to 33 s |
| replicas, 15 Mbit/s | 100 | stops | 148 s | about 200 s |
| replicas, 3 Mbit/s | in 150 s | not run | 13 | 7 |
| shards, 30 Mbit/s | 40 | stops in 2 of 4 runs | 63 s | 110 s |

`benchmarks/slow_resources.sh` repeats the comparison for replicas.

**Tests.** `backlog_on_slow_links_of_the_replicas_is_as_efficient_as_one_block_at_a_time`, `only_live_and_early_attempts_and_committed_outputs_stay_in_the_queue`,
`long_queue_halves_the_window_once_a_second_and_suspends_its_growth` and those of `bottlenecks.rs`. Some seeds end with a backlog on slow disks or links. That phase
is left out of seeds with queries: at first it was not, and in 6 of 1,500 seeds no block committed for 30 s, while hundreds of queries a second exceeded the disk or link.

**Cost.** While the links are congested, a shard that is slow for another cause keeps its slices until a poll finds it, and its backup needs credit. An unreachable one is replaced as before.

**Limits.** The leader cannot see a client's uploads. On thin links of the shards, the first window therefore gets backups and a retry before any poll shows the congestion.
The expected failure `first_blocks_of_a_backlog_get_few_backups_on_slow_links_of_the_shards` has 3 times the bound. If only the bulk links between nodes are slow, 40 runs kept it.
What a link has already sent cannot be dropped, so [a slow link sends less](lowest-block-waits-behind-sent-bytes.md).
