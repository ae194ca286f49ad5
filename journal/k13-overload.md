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

## After the failure detector

Twelve runs of `70b27b13`, side by side on a 32-core machine without IFMA, had no election. Their goodput was 75 to 94% with 16 shards, and 35 to 83% with 64.

| cause, from the logs | change | effect, on 2-core machines with IFMA |
|---|---|---|
| Two polls of one queued block made a computing shard suspected. Its probes were late under the same load, so all its slices got free backups. | Such a shard is only busy. | `16:370000:6`: 9 suspicions and 115 backups in six runs before; none and 40 in four alternating ones after. The goodput's noise hides any gain. |
| No job of 56 shards ended between two polls, and all were suspected. | Under overload, many stalled slices have a common cause. | Seen only on an overloaded host. |

The first version of the first change also excused a shard that had lost its assignment, which a regression test caught.

Neither change helps 64 shards: in 23 alternating pairs the median was about 100,000 transactions a second both before and after, with few backups. Two of 37 runs
with the changes had an election, and none of 31 without; their logs were not kept. In both builds, a leader withholds its lease for seconds during large blocks.

The remaining loss is in the link layer. With its three timeouts raised, six runs reached 115,000 to 137,000. With the defaults, a run had 50,000 to
125,000 probes for about 35,000 messages, and large blocks relayed up to 250 MB, which tripled the bytes of all messages. A link cannot tell a peer that waits
for a core from a slow route. That was not changed, because the same rules hide late messages on the production layout.

Two known issues were removed:

- Unpaced whole blocks beside three shards caused no election in 20 runs of 50 s. Their test depended on timing, and unit tests in `lease.rs` and `load.rs` cover the rules.
- A restarted shard once needed 87 s to get work. While a backlog grew to 75 s, ten killed shards each returned within 2 s of the kill.
  `shard_returns_under_overload_although_its_probes_take_seconds` covers the cause.
