# Planning from distinct keys, by partition

## Problem

On separate machines, a preloaded block of 300,000 transactions spent 57 ms between its last summary and its plan. The planner
linked 1.2 million accesses in four new tables, and then walked every transaction.

## Choice

Only the marks of keys need other slices. Which transactions are dependent follows from them within a slice, so the shards now
derive that in parallel. A summary lists distinct keys in 256 partitions, in 5.8 instead of 17 bytes a `skewed` transaction.
Each partition is planned within a cache, and a lone block reuses one index for each task, so no memory is kept between chains.

| not built | reason, by estimate |
|---|---|
| sorted summaries with Elias-Fano coding | 25% fewer bytes, about 1 ms, for a sort on every shard |
| a bitmap algorithm for lone blocks | the index takes 11 ns an entry against a floor near 3, which is 1 to 3 ms on four threads, for a second implementation |
| each program as soon as its predecessors' summaries are known | it must share every change: about 60 bytes a `uniform` transaction on the serial executor's link |

The first encoding had a count for every partition. Summaries of tiny blocks then left the control connection in the
simulator, and a cadence test failed. Runs of empty partitions now take two bytes.

## Result

`benchmarks/one_machine.py` on 32 idle EPYC cores, alternating, three runs each, every root verified. Preloaded `skewed` blocks of 300,000:

| ms | summarized | planned | p50 | p99 of 12 blocks |
|---|---|---|---|---|
| `41f0b26` | 33, 27, 26 | 93, 61, 63 | 231, 157, 155 | 284, 172, 167 |
| `c002f14` | 29, 25, 24 | 34, 30, 30 | 131, 120, 127 | 147, 138, 150 |

The first row's first run also generated the blocks. On separate machines, one run with [preparation](preparation.md) had
22 ms between the last summary and the plan. That is far above the 5 to 7 ms here; the cause was not established.

The candidate of the next table also has preparation and open blocks (below). Each cell is the p50 in ms of a run.

| load | `41f0b26` | candidate |
|---|---|---|
| peak, whole; bound by verification | 317, 293, 296 | 284, 290, 279 |
| peak, preloaded, `uniform` | 319, 223, 230 | 206, 179, 169 |
| base | 44.5, 45.2, 45.0 | 45.2, 46.6, 44.2 |
| 20,000 every 100 ms, `uniform` | 47.3, 46.4, 45.1 | 46.5, 46.4, 47.2 |
| `chain` | 43.3, 46.1, 44.7 | 45.6, 43.4, 44.4 |
| `hub` | 38.2, 37.5, 36.7 | 38.4, 36.4, 38.2 |
| `single-sender` | 31.9, 32.4, 31.1 | 34.1, 30.5, 32.4 |
| `hot-accounts` | 35.8, 35.9, 36.3 | 38.5, 36.3, 39.5 |
| unpaced, million a second | 1.22, 1.25, 1.24 | 1.14, 1.21, 1.22 |

The last two rows are slightly worse, and need more runs.

## Measured and not adopted

- **Larger slices.** With `coordinator.min_slice_transactions=2500`, base load took 29 to 31 instead of 33 to 35 µs of CPU a
  transaction, but p50 rose from 45 to 53 to 55 ms.
- **Open blocks.** Below 131,072 unexecuted transactions, an overlapping block shares all its changes and is sealed at once.
  With 4,000 transactions every 8 ms, p50 went from 33.6, 33.4, 34.1 to 30.3, 30.0, 28.5 ms, and CPU from 38 to 46 µs a
  transaction. An earlier prototype had gained 30 to 40% with longer hops. The target loads do not overlap, so they gain nothing.
  They stay rejected: the measured gain costs a fifth more CPU, and in 90 peak blocks with late messages none overlapped its successor.
