# K13 to K15, K21: overload multiplied traffic, deposed leaders and might not finish

**Found by** a model's measurements with 64 shards and two coordinators on two cores.

**Causes and fixes.** Each was found in the logs, counters or thread times of such runs.

| cause | fix |
|---|---|
| Probes had a fixed interval, so their number for each message grew with the delay that they caused. Round trips reached 6 s, and no block committed for a minute. | The interval grows with the node's or the peer's delay. |
| The path probe of each shard without work visited every shard with work, which made further paths slow. | Several such shards visit at most 128 links. |
| A read was repeated to a replica that was only slow, from 40 ms on. | It is repeated after 1 s, doubling. |
| Heartbeats to shards were most of the messages. | Their interval grows under sustained lag. |
| After each request timeout the client resubmitted all whole blocks, and the coordinator had them verified again. That took half of the time, at 4 s a block. | A block that the coordinator holds is not forwarded. |
| Lag counted for at most 250 ms and 2 s, and a status was outdated after 1 s. | Sustained lag counts for more and longer. |
| The silences of different partitions added up to one long one. | Each has its own timer. |
| An idle standby looked faster than a busy leader. | One that sees repeated lag replaces no leader for slowness. |

**Results.** Before the change, 5 of 6 finished runs had 1 to 5 elections, on cores that other programs shared. After it, on two otherwise
unused cores of a busy machine, all 16 runs finished: seven of `64:20000:100`, two more through the coordinator, and
seven of `64:370000:6`. One had an election, and seven had retries. `benchmarks/overload.sh` gave 85% and 49% of the best
goodput, in one run each.

**Tests.** The rules have unit tests; see `docs/promises.md`. The simulator charges no time for messages: starving every
node caused no election before the change either.

**Rejected.** Extending the timeout of a block while lower ones commit saved the resubmissions, but broke the bound on
the time of a response.

**Cost.** Under sustained lag a failed leader is replaced after 8 s or more, a slow one is kept, and a failed shard
gets its backup seconds later. The bound on path probes applies without overload too, so a shard with a slow link to another
can return while several have no work. Unreachable shards do not count (`unreachable_shards_do_not_count_towards_the_probed_links`).

**Still open.** In the one election, a calm standby saw the leader 129 ms late while it retried four large blocks, which
looks like a slow leader. The plain gRPC caller beside three shards of K14 was not run again. Because of that election and the retries, `test_overload_ends_without_an_election_or_a_retry` is still expected to fail. With
a small share of two cores, intermediate builds outlasted the client's timeout. K21 was on separate machines and could
not be repeated here.
