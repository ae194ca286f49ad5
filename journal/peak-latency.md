# The latency of a preloaded peak block

## Question and method

Where does a preloaded `skewed` block of 300,000 transactions spend its time on the production layout, and what sets its
tail? One machine cannot answer that: its links are free, and its twelve replicas share cores.

A temporary patch logged every message, large frame and job, the latter with its wait, CPU time and page faults. A script
aligned the clocks by the fastest messages. All runs had 50 million keys and CUBIC, and verified every root unless stated.
Each borrowed set of machines differs: one verified a batch in 52 ms of CPU, the next in 88. So only runs on one set are compared,
and the time of a single job is better evidence than a p50 of 20 blocks.

## The baseline

`646e9e2` on set A, in ms after the coordinator had the manifest; first to last node, medians of 20 blocks:

| assigned | summaries arrive | prefetched | planned | requests arrive | replies leave | collected | staged | hashed, logged | committed |
|---|---|---|---|---|---|---|---|---|---|
| 2 to 3 | 5 to 8 | 7 to 15 | 12 | 20 to 36 | 40 to 81 | 89 to 93 | 94 to 103 | 105 to 128 | 121 |

The p50 / p99 from the scheduled time was 127 / 169 ms, and 360 / 1,375 ms with late messages.

Three earlier beliefs were wrong:

- **The executor's link was not the limit.** Its 6.1 MB arrived in 16 ms. The executor then needed 40 ms of CPU, where its benchmark
  reports 10.6. The benchmark takes the best of seven passes, in which 9 MB of tables stay in a cache that it has to itself.
- **The planner was not slow.** It took 3.2 ms. The 22 ms of an earlier run did not recur.
- **Late messages did not cause the tail.** One shard was three times slower than the others, and had not verified its batch when
  the block was ordered. It was suspected, the block then went whole through the coordinator, and the next blocks queued behind it.
  A run without late messages did the same: 127 / 552 ms.

## Changes

| change | cause | effect by itself |
|---|---|---|
| The executor prefetches a cell's entry, value and report, and sizes its index for half as many cells. | Four dependent cache misses for each of 177,000 shared cells. | A replay on a loaded machine: 25 to 27 ms before, 14 to 18 after. |
| A new chain reuses the last one's memory. | 13% of the replay was the zeroing of huge pages. | With the previous row, on set B: 28 ms of CPU before, 13 to 20 after, and no page fault. |
| The digest of a write set uses a buffer of 64 KiB. | It allocated 2.8 MB: 700 page faults at up to 20 µs each, with the log and the root waiting for it. | Set A: the log job took 13 to 23 ms of CPU and ended with the root. Set B: it ends 9 ms before the root. |
| A slice derives its records while it awaits its program, and executes every transaction from its record. | It read 9 MB of transactions and access sets after the program. | Small: 13 ns of 303 for each transaction, in a warm benchmark. |
| Requests are paced from the first one, not from the end of the first group. | The delay was shorter than the slice's own job for six slices, so those competed. | See below. |
| The client hashes batches when it preloads them. | It checked its references after the scheduled time, by hashing 52 MB. | One machine: the coordinator had the manifest after 6 ms. |
| The harness preloads once the previous block has committed, at the latest two thirds of an interval ahead. | Upload and verification take 130 to 180 ms, and had 150. One slow block then made the next one slow. | A change of the load, not of the nodes. Batches still arrive within the preceding interval. |

With these, `e29f301a` took 116 / 216 ms over 90 blocks with late messages on set C, with no suspicion. That commit also has the
failure detector's new handling of preloaded batches, and the two were not separated.

## Groups of replies and paced requests do not pay

[They were built](streamed-requests.md) for requests that arrive in slice order. In most blocks one slice is 10 to 20 ms behind the
others, because of a slow machine or a late read, and the executor can do nothing before that request. On set C, without late messages:

| p50 of 20 blocks, ms; two runs each | latency | from the last request to the median replica's last output |
|---|---|---|
| groups and pacing | 95, 122 | 26, 40 |
| groups | 91, 151 | 27, 39 |
| neither | 158, 96 | 30, 27 |

The machines' load moved the first column by 60 ms between runs. On set A, with the slow executor, pacing had given 127 against 138 ms in
one pair. On one idle machine, three runs each took 111 to 115, 110 to 113 and 107 to 114 ms. Groups also cost 31% more updates, 15% to 40% more
of the executor's CPU, and the replica's check that only one slice sets a key. Both were removed.

Instead, the executor *binds* each request when it arrives: it finds the shared cells and loads their base values. That needs no order,
because all slices prefetch at one version. Only the rules then wait for the late slice. It replies once, after the last request.
I expected binding to be half of the work. In `benches/chains.rs` it is 27% for a lone peak block, and about 50% at a depth of 32.
At that depth the whole took 97 and 98 ns a transaction against 80 and 96 before, on a machine with a load average of 280. That
shows no gain, and does not exclude a loss of a tenth.

A slice is idle while it awaits that reply, and two thirds of its `skewed` updates are already final. It now sends those first, as a
separate part of its output, if it has 2,048 for each partition. Smaller slices would pay 12 more messages for less than 1 ms.

**Neither change has a measured gain.** On one idle machine without IFMA, with `benchmarks/one_machine.py`, three alternating runs each:

| p50, ms | `8bfb7d7f`: groups and pacing | binding on arrival | and early outputs, `6eeafc72` |
|---|---|---|---|
| preloaded `skewed` | 112, 102, 93 | 99, 89, 108 | 103, 107, 88 |
| preloaded `uniform` | 229, 144, 148 | 160, 144, 169 | 171, 171, 151 |
| unpaced, million a second | 1.26, 1.23, 1.50 | | 1.23, 1.59, 1.18 |

Each latency follows the machine's speed in that run, which varied by a quarter. Early outputs add 190 messages a block. They are meant
for links, which one machine lacks: on set C, `uniform` took 25 ms from the reply to the last output, and `skewed` 11. They were not
compared on separate machines by themselves. They pay since replicas [hash them early](early-hashing.md).

## The gap at `e29f301a`

| step, ms, medians on set C at `e29f301a` with late messages | measured | floor, estimated | reason |
|---|---|---|---|
| to the coordinator, and the result back | 9 | 3 | 300 kB of receipts; the clocks' error is a few ms |
| assignment to plan | 16 | 10 | the slowest of 16 summaries; 1.8 MB on one link |
| plan to the last request | 29 | 18 | the slowest read, which is often a late message; 6.2 MB on one link |
| to the last reply | 20 | 8 | the rules, after the latest early slice |
| to the last output | 11 | 5 | two hops for the slowest of 16 |
| staging, root and votes | 24 | 12 | 70,000 changes on four cores; the slowest of four partitions |

The floors add up to 56 ms. Most of the difference is the wait for the slowest of 16 machines, four times in each block, on hosts
whose speed varies by a factor of three. On one machine, twelve replicas need 45 ms of all cores for staging and hashing, so
a peak block takes 0.59 of the time of `3e42cad`, and not half.

## Waiting for slow machines

[The breakdown](time-breakdown.md) of `70b27b13` showed that the same two or three shards were last in most slow blocks. All runs here are on two
sets of machines with IFMA, with late messages and every root verified. One build's p50 varied from 88 to 150 ms within minutes, with the stolen time.

To bound the gain, I stopped the slowest shards by hand, so that the others took two batches each. With 60 blocks a run, the best 12 had a p50 / p90 of
91 / 122 ms, and the best 8 of 92 / 128 and 96 / 118. All 16 had 120 / 200, 100 / 131 and 119 / 201. A second batch costs little: it runs on the other core.

| change | reason |
|---|---|
| The client leaves out the shards below 7/8 of the median [capacity](shard-capacities.md), and gives their batches to the fastest. | The mean time of a verification job ranked the shards as their delays did. Equal shards all get batches. So do slow ones if the others would need over about 100 ms for two, as with AVX2. |
| A sample discards the aging of an unused shard's estimate. | A shard that was still slow would otherwise be tried about every 17 blocks instead of every 50, calculated. |
| Between chains, the serial executor leaves a shard that needs 1.25 times the median time. | It was `shard-0` whatever its speed. Its gain is not measured: that shard was fast on both sets. |
| A block whose parent is committed reads two replicas of each partition. | The first answer counts, so neither a slow replica nor a late message delays it. A majority also gets outputs with indexes. Under a backlog and on paged replicas, it would cost throughput. |
| A replica sends 4 KiB or more of receipts when it has staged the block. | With them, its vote took 5 ms instead of 2 at peak load, and had no copy. |

Alternating runs, without early outputs; each cell is p50 / p90 / slowest in ms:

| load | none | reads and receipts | all |
|---|---|---|---|
| peak, preloaded, 60 blocks | 88 / 115 / 156 | 133 / 221 / 282 | 87 / 99 / 153 |
| | 151 / 288 / 452 | 89 / 117 / 144 | 79 / 120 / 158 |
| | 100 / 126 / 196 | 113 / 163 / 381 | 78 / 96 / 148 |
| base, 40 blocks | 43 / 73 / 126 | | 39 / 66 / 140 |
| | 43 / 63 / 78 | | 33 / 48 / 80 |
| | 37 / 49 / 101 | | 36 / 45 / 50 |
| peak, whole, 30 blocks | 179 / 234 / 327 | | 171 / 214 / 383 |
| | 180 / 206 / 272 | | 191 / 266 / 322 |

The placement gives the gain at peak load. Reads and receipts were not separated, and the noise hides their gain there, except in single steps: the
last read ended 5 to 8 ms after the plan in two runs without them, and within 1 ms of it with all changes. At base load it ended 3 to 8 ms after the plan, and now 1 to 2.
Whole peak blocks gain nothing, and on slower processors the second batch [delays the signatures](time-breakdown.md#what-stands-in-the-way-of-twice-the-limit). The second read costs 3 MB for a preloaded block, 1 MB at base load and 15 MB for a whole peak block, and up to 0.5 µs a transaction.

| tried and dropped | result |
|---|---|
| Send a prepared slice's reads before its summary job. | The job takes only 0.4 ms. The reads' replies left 4.1 ms after the assignment, against 4.3 to 4.6. |
| Copy messages of up to 48 KiB while messages are late, as the small ones. | From the last assignment to the result at base load: 36, 29, 27 and 27 ms with copies; 37, 29, 28 and 27 without. Two earlier pairs had suggested 20 ms, but their uploads differed. |
| The same up to 200 KiB at peak load; `MIMALLOC_PURGE_DELAY=-1`. | 131 and 127 ms, one run each, within the noise. |
| Remove early outputs. | They did not shorten the time from the reply to the first complete replica: 15 to 17 ms, against 12 without. They pay once replicas hash them early: p50 77, 71 and 69 ms against 82, 89 and 92, alternating. |

## Not built

| idea | estimate | reason |
|---|---|---|
| Send a batch's identities and records to the executor before ordering. | Its link would carry 1 MB after ordering instead of 6, and 12 MB before. Gain: 0 to 3 ms on good machines. | The executor's processor takes as long as its link. It needs a seed that outlives chains, and a path for a miss. |
| Send summaries before ordering. | 2 to 4 ms; 7 on `uniform`. | The slowest read ends at about the same time as the plan. |
| Replies go straight to the replicas. | One hop and one job, 4 ms. | The executor knows no keys, and its link would carry every reply three times. |
| Give the executor's shard no slice. | 1 ms. | Its slice ends before the first request arrives, and 16 batches do not divide among 15 shards. |
| Plan a prefix of a whole block during its upload. | 15 ms for whole blocks; 50 before the executor was fixed. | A prefix must share all its changes, 10 MB instead of 6, and the monitor assumes one plan for each attempt. |
| Before ordering, build the sparse trie of the stored keys, with its sibling hashes. | The root after 4 ms instead of 14; 10 instead of 30 on `uniform` and on one machine. | It is the largest remaining gain, but a second implementation of the root, and about twice the replicas' CPU. |
