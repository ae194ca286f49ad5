# Hashing early outputs

## Problem

After the last output of a preloaded peak block, a replica needed 15 to 20 ms on four cores for staging and the root, and twelve
replicas on one machine needed 45. Before that they were idle for the 25 ms of the serial executor, although they already had the
[early outputs](peak-latency.md#groups-of-replies-and-paced-requests-do-not-pay), which are two thirds of the `skewed` updates.
Those outputs alone had no measured gain, and were about to be removed.

## Design

Once three quarters of the slices have sent a part, and no remainder has arrived, one job resolves those updates and hashes them as a
*provisional* child of the base version. The block's own version is its sibling, and is staged and hashed by the usual jobs.

| question | options | choice |
|---|---|---|
| How does the block's version relate to the provisional one? | Its child; its sibling. | A sibling. The log, the digest and the proofs then see one write set against the base, as before. |
| What does the final write set reuse? | Nothing; the sorted keys with their base records. | The keys. With a second full lookup, the job would be wasted whenever the replies follow at once, as on `uniform`. |
| How does a cursor reach the sibling? | Undo one write set and apply the other; apply their difference. | The difference, which one merge of two sorted lists yields. An uneven or large difference takes the old path. |
| Where is the block's undo tree from? | The base, which no cursor holds any more; the provisional version. | The provisional version's, which is a copy of the same base. |
| What if the output is complete during the job? | Wait for it; overtake it. | Overtake it. Each stripe is resolved by whichever call needs it first, and the job hashes no stripe once the block is staged. |
| What about a backlog, or a paged store? | | No job. Two steps cost 8 to 12% more CPU, and a paged stripe logs the hashes of one step. |

The job has no result, so the replica's state machine only remembers that it runs. No message or timer changed.
Any failure falls back to resolving all updates together, which yields the same errors as before.

## Results

CPU medians in ms for 68,000 changes among 12.5 million keys, with the three variants on one core of a Xeon at the same time:

```sh
RAYON_NUM_THREADS=1 store_benchmark --partitions 1 --keys 12500000 --updates 65000 --creations 3000 \
  --blocks 24 --blocks-only --unhashed 0 --early-shards COUNT
```

| early lists, of 16 | early job | resolve | root | after the last output | in all |
|---|---|---|---|---|---|
| 0 | | 12.5 | 58.4 | 71 | 71 |
| 8 | 35.6 | 11.4 | 29.4 | 41 | 76 |
| 11 | 50.5 | 8.8 | 19.9 | 29 | 79 |

The p50 in ms of preloaded blocks of 300,000, in three alternating runs with every root verified. One machine is
`benchmarks/one_machine.py` on 32 idle EPYC cores with AVX2. All builds of this table had the [prefetches](trie-lookups.md#prefetching-for-peak-blocks) that were dropped later.

| | without | at three quarters of the slices | at all slices |
|---|---|---|---|
| production layout, `skewed`, 50 blocks; "without" also lacks early outputs | 82, 89, 92 | 77, 71, 69 | |
| one machine, `skewed` | 96, 93, 97 | 86, 92, 88 | 84, 84, 90 |
| there: from the last output to the last root | 43, 43, 44 | 25, 28, 26 | 24, 20, 26 |
| one machine, `uniform` | 146, 153, 158 | 152, 168, 149 | |

The replicas' CPU rises by 0.2 to 0.6 µs a `skewed` transaction. On one machine the job competes with the serial executor and the
slices, which end 10 ms later, so half of the gain is lost there. Waiting for all slices may be slightly better on one machine. I kept three quarters, because
on separate machines one slice is usually 10 to 20 ms late.

`uniform` gains nothing, and its worst run is worse: its replies follow its early outputs at once. Whole blocks have slices below the
threshold of early outputs, and are unchanged.

## Not built

| idea | reason |
|---|---|
| Several rounds, as the early outputs arrive | Each round rehashes the upper levels and merges all keys again. One round already fills the executor's time. |
| Early outputs for the smaller slices of whole blocks | By estimate 7 ms of 200 on separate machines, for 12 more messages for each of up to 64 slices. |

## What remains on one machine

[The manual](../docs/performance.md#one-machine) has the runs of `c7bc09df` against `3e42cad`: ratios of 0.54, 0.92 and 0.92, after 0.59, 0.83 and 0.97 at
`894f2ae5`. The second ratio got worse because `3e42cad` took 305 ms on this machine and 349 on the earlier, busier one; the new build took 280 and 289.

| row | goal, ms | measured | what stands in the way |
|---|---|---|---|
| preloaded | 82 | 88 | The replicas need 5.2 µs a transaction, which is 49 ms of all 32 cores, mostly after the first outputs. |
| whole | 214 | 280 | All nodes need 21.6 µs a transaction, or 203 ms of all cores, and the shards 16 of them. The last signature is verified at 214 ms. |
| base load, p99 | 37 | 56 | The last signature is verified at 27 ms in the median block, and five hops, the executor and the root follow. |

Other parts were profiled and left alone:

- **The serial executor** takes 40 ns a transaction, or 12 ms a peak block, of which 54% needs order (`benches/chains.rs` on a busy Xeon). No instruction of the
  rules has 8% of their samples. On separate machines its requests take 13 ms on its link; identities of 12 bytes would save 1.5 ms of that, and stay rejected.
- **A slice** takes 0.9 µs a transaction after ordering on that Xeon, and no function has more than 0.1. Packing its output without a hash table would save about 1 ms, by estimate.
- **At base load** the I/O threads take about 13 of 35 µs there, and no function has more than 7% of that. Their cost follows the [wakeups](wakeups.md).

## Rounds

With [prepared keys](prepared-keys.md) the job was nearly twice as fast, so I let it wait for all slices instead of three quarters. That was a wrong guess. On separate machines, in four of seven
traced blocks one slice's early part came 10 to 18 ms after the others, shortly before or with the first remainders, so the job began too late.

So there are now several rounds, which the table above had rejected:

| round | starts when the store is idle and | reason |
|---|---|---|
| first | parts of three quarters of the slices have arrived | as before |
| further | an eighth more have, and no remainder | The replica waits for the serial executor anyway. |
| further | half as many parts as slices are new | The last remainder is often 3 to 5 ms after the others. |

A round merges its lists into the resolved keys, and stages a further provisional sibling. The previous one is discarded only once the cursors have left it, because pruning takes the cursor
of a removed version back to the oldest one. A round that the complete output overtakes builds no further stripe of its write set.

Wall ms on four cores for 70,000 prepared changes, one run each:

| lists of each round, of 16 | rounds | resolve and root after the last list |
|---|---|---|
| none | | 7.1 |
| 8 | 4.3 | 5.1 |
| 8, 3 | 3.9, 2.4 | 3.4 |
| 8, 3, 3 | 4.0, about 2.6 each | 2.4 |
