# Sizing slices by the speed of each shard

## Problem

A block waits for its slowest slice twice: for the plan, and for the serial executor. [Traces of the production
layout](whole-block-latency.md) showed that the slowest shard is mostly the same one, for a whole run.

| load | step | median shard | slowest shard |
|---|---|---|---|
| base | verified, ms after the scheduled time | 11.5 | 19.2 |
| peak | mean time to verify a run of 4,700, in ms | 16 | 40; the fastest took 12 |

At base load, one of 16 shards was the last to be verified or prefetched in about half of the blocks, and in 7 of the 8 slowest.
Its machine had the same processor as the others, and presumably busy neighbours. The failure detector rightly kept it: it
trailed by 5 to 10 ms.

A slice also has a fixed cost of about 25 messages. With `coordinator.min_slice_transactions`, one run of 50 base blocks each, with late messages:

| slices | p50, ms | CPU, µs a transaction |
|---|---|---|
| 16 | 40.4, 39.1 | 26.9, 26.2 |
| 8, on all shards in turn | 38.0 | 24.4 |
| 4 | 47.7 | 22.3 |

## Options

| option | verdict |
|---|---|
| A higher `min_slice_transactions` | Not chosen. The best value depends on the processor, since AVX2 verifies in 6 µs and IFMA in 3, and on the round trip. It also keeps the slow shard in every second block. |
| Lower thresholds in the failure detector | Not chosen. A suspicion is all or nothing, and noise already causes false ones. |
| Unequal `weights` | Not chosen. They share equal runs, so with about one run for each shard, some shard gets two. |
| The coordinator times each slice | Not chosen. That time includes the run's position in the client's upload, and is zero for a preloaded batch. |
| The next run goes to the shard that finishes first | Not built. The manifest names the shards before the upload. |
| Shards measure themselves, and senders cut in proportion (chosen) | One number for each shard gives the ranking, the sizes and the number of slices. |

A capacity is what a shard verifies in two round trips, because a slice waits about that long for its program anyway. On
loopback it is small, so a block uses every shard. A block keeps at least 8 shards; half of the shards was tried first, and gave a
cluster of two a single slice, which the failure detector cannot compare with anything.

An unused shard has no new samples. If its estimate stayed, every shard would be left out after its first pause, and the estimates
of the unused ones would only rise. They therefore drift towards the median.

Capacities do not apply to blocks that the coordinator forwards. They [later](peak-latency.md#waiting-for-slow-machines) came to place preloaded batches and the serial executor.

## Results

One set of machines in the production layout, with late messages and every root verified; one run each. These had AVX2 but no
IFMA, so every block used all 16 shards, and only the sizes differ. The equal slices of the first two rows come from a
`min_slice_transactions` that makes the block too small for capacities. Those of the third come from `646e9e2`.

| load | blocks | p50 / p90, ms, with equal slices | with capacities |
|---|---|---|---|
| base | 60; 100 and 60 | 66 / 92 | 52 / 72 and 58 / 74 |
| sustained | 60 | 118 / 137 | 106 / 130 |
| peak | 30; 40 | 476 / 544 | 348 / 379 |

With IFMA, base blocks use fewer shards, and need about 700 messages instead of 900. [That comparison](whole-block-latency.md#the-final-runs-and-why-they-miss)
includes other changes.

The first version took a shard's first sample as its estimate. In the simulator, one tiny slice then gave one of four equal shards 40% of
the others' capacity, which took six blocks to fade. An estimate now starts at the block's median.
