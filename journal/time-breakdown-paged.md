# Where the time goes with 5 billion keys

**Question.** Why did base load take 260 ms with 16 partitions, when one partition alone took 110? Only 48 separate disks can answer that.

16 partitions of 3 replicas and 16 shards on two cores, 2 coordinators on four, a round trip of 3 ms, CUBIC, and 1% of messages 2 s late. Every final root was verified.
[The manual](../docs/scale.md#5-billion-keys) has the results, [cold-keys.md](cold-keys.md) the changes, and [paged-latency.md](paged-latency.md) the later ones.

## Base load on uneven disks

EPYC family 25 without AVX-512, with up to a quarter of a replica's cores stolen. 200 `uniform` blocks, one run each on the same genesis: first with
buckets shared among the replicas, then `70b27b13`. Neither divided reads by the disks' rates.

**The limit.** A partition needs 5,000 reads a block. Three disks at 100,000 a second do them in 17 ms, and a resident block takes about 40, so the limit is about 57 ms.
The worst partition's three disks did 35,000 together, which makes it 183 ms. `70b27b13` needs 4,170 reads on each of two disks, so it cannot keep pace where two do under 13,900 a second.

Times are medians over the blocks, in ms after the scheduled time, from `benchmarks/scale/breakdown.py`. The shares cover a stage's machines from the previous row's 90% to its own.

| stage, shared buckets | half / 90% / last | slowest 1% | computing / sending / disk / waiting, % | waiting for | why the last was last |
|---|---|---|---|---|---|
| assigned | 12 / 17 / 18 | 20 / 22 / 22 | 6 / 22 / 0 / 72 | the upload | no usual one |
| verified | 53 / 68 / 70 | 66 / 86 / 86 | 51 / 14 / 0 / 35 | the run | slower machines, without IFMA |
| values read | 6,455 / 6,663 / 6,663 | 9,486 / 9,619 / 9,619 | 4 / 15 / 0 / 81 | partition 6, which had not staged the read version | every shard waits for that partition |
| executed | 6,669 / 6,676 / 6,676 | 11,034 / 11,037 / 11,037 | 22 / 27 / 0 / 51 | the serial executor | no usual one |
| staged | 6,688 / 6,754 / 10,987 | 11,063 / 11,078 / 11,739 | 36 / 14 / 16 / 34 | the outputs | `state-6-1` in 46%: its disk did 5,500 reads a second |
| hashed | 6,702 / 6,787 / 11,030 | 11,114 / 11,155 / 11,748 | 31 / 14 / 14 / 41 | the next block | the same |
| committed | 7,686 | 11,849 | 0 / 35 / 0 / 64 | the second replica of partition 6 | its disk did 14,100, and was 94% busy |

| | `70b27b13` | shared buckets |
|---|---|---|
| p50 / p99, ms | 10,267 / 18,299 | 7,674 / 11,826 |
| transactions a second, of 67,000 | 51,000 | 56,000 |
| reads a transfer on each replica | 3.31 | 1.47 |
| staged: half / 90% / last | 2,785 / 13,165 / 19,620 | 6,688 / 6,754 / 10,987 |
| partition that set the pace | 11, with two slow disks | 6, with three |

So it was the tail. The median replica used 0.3 of its two cores, and 18 of the 48 disks were ten times as slow as the others. Their cause is outside the machines, and unknown.
The disks' speeds also changed between the two runs, so these do not rank the builds' latency. The earlier 260 ms has no disk statistics; slow disks are the likely cause.

## The whole target

`a8bf2e1b`, with IFMA and disks of 45,000 to 121,000 reads a second. These are the 945 blocks of sustained load between the refill and the loss of the zone.

**The limit.** A block has 15,000 keys for each partition, at most 28% of them cold, which three disks read in 16 ms. A resident block takes about 66, so the limit is about 82 ms. The median was 491.

| stage | half / 90% / last | slowest 1% | usually last |
|---|---|---|---|
| assigned | 50 / 59 / 71 | 47 / 53 / 65 | `shard-12` in 16% |
| verified | 66 / 92 / 120 | 63 / 85 / 204 | `shard-12` in 31% |
| values read | 150 / 200 / 218 | 108 / 146 / 165 | no usual one |
| planned | 263 | 408 | |
| executed | 300 / 305 / 309 | 456 / 461 / 480 | `shard-12` in 26% |
| staged | 333 / 379 / 1,298 | 514 / 575 / 1,968 | `state-13-2` in 61% |
| hashed | 359 / 424 / 1,428 | 538 / 622 / 2,092 | `state-13-2` in 61% |
| committed | 480 | 1,508 | the second replica of the slowest partition |

Context switches were not recorded in this run. These shares are from `/proc/stat` and `/proc/diskstats`, in percent of the two cores and of the disk:

| replica | user | kernel, the network included | stolen by the host | idle | disk busy |
|---|---|---|---|---|---|
| median | 27 | 17 | 5 | 51 | 21 |
| `state-13-2` | 25 | 20 | 47 | 8 | 34 |
| `state-13-0` | 36 | 22 | 26 | 16 | 26 |
| median at peak load, without a zone | 26 | 16 | 6 | 52 | 21 |
| `state-2-2`, then last in 56% of the blocks | 31 | 23 | 42 | 4 | 45 |

So this time the tail was processor time, not the disks. Even the median replica needs 0.9 cores for 300,000 a second, so two cores cannot carry the peak load of a million. A block longer than its interval overlaps
the next one, and the planner then waits for later blocks. The slowest 1% lose a second between execution and the commit. There were 57,307 hedged reads, and a hedge
repeats a read on a second disk; their cost is not measured. What stands in the way is the slowest machines, whose share of the reads can shrink, but whose hashing and merges cannot.

## Base load at `a83484bb`

EPYC family 25 without AVX-512, and disks of 28,000 to 66,000 reads in a busy second, 47,000 in the median. 200 `uniform` blocks, after [these changes](paged-latency.md).

**The limit** of 57 ms assumes disks of 100,000 reads a second. A partition's 5,200 reads take three median disks 37 ms, which makes it about 77; the block took 96.

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 3 / 3 / 3 | 3 / 3 / 3 | 0 / 41 / 0 / 59 | the client | |
| assigned | 7 / 9 / 11 | 7 / 11 / 14 | 28 / 35 / 0 / 37 | the assignment, or the run | `shard-12` in 14%; +1 ms |
| summarized | 8 / 10 / 13 | 9 / 13 / 15 | 82 / 15 / 0 / 3 | the run | `shard-12` in 15%; +2 ms |
| planned | 17 / 17 / 17 | 19 / 19 / 19 | 14 / 65 / 0 / 21 | the summaries | |
| verified | 21 / 26 / 28 | 21 / 27 / 29 | 42 / 27 / 0 / 31 | the run | `shard-12` in 16%; +6 ms |
| prefetched | 50 / 62 / 65 | 52 / 100 / 114 | 3 / 31 / 0 / 65 | the replicas' values | `shard-11` in 10%; +4 ms |
| executed | 63 / 70 / 70 | 98 / 118 / 119 | 7 / 25 / 0 / 68 | the program and the serial executor | `shard-13` in 20%; +3 ms |
| collected | 73 / 76 / 82 | 121 / 124 / 134 | 35 / 40 / 0 / 24 | the shards' outputs | `state-13-2` in 24%; +7 ms |
| staged | 76 / 79 / 89 | 123 / 128 / 144 | 87 / 9 / 1 / 3 | the shards' outputs | `state-7-1` in 31%; +18 ms |
| logged | 79 / 83 / 97 | 126 / 132 / 157 | 79 / 8 / 0 / 13 | the outputs, or the next block | `state-7-1` in 36%; +24 ms |
| hashed | 83 / 89 / 106 | 131 / 139 / 175 | 29 / 19 / 0 / 52 | the outputs, or the next block | `state-7-1` in 40%; +29 ms |
| committed | 93 / 93 / 93 | 156 / 156 / 156 | 0 / 75 / 0 / 25 | the replicas' votes | |
| result | 96 | 159 | | | |

Over the whole block, up to the last 90%: coordinator: 2 / 48 / 0 / 51; shard: 14 / 29 / 0 / 57; state: 39 / 22 / 2 / 36.

- **The disks stand in the way of 90 / 130 ms.** From the last summary to the last values, 52 ms pass, while the shards mostly wait. Everything after that takes 31 ms. A quarter of the reads are for absent keys.
- **The tail** is the reads too: in the slowest 1%, the last values took 114 ms instead of 65.
- **`71430b70` took 115 and 121 ms on the same machines,** so most of the distance from the earlier 260 ms is the machines, not the changes. Likewise it had a p50 of 148 ms at sustained load, where the table above has 491. That figure
  came from feeders, whose schedule [can have an offset](paged-latency.md).

## What went wrong in measuring

- The genesis took 353 to over 600 s on these machines, not 180. A row was started before it had ended, which discarded it. `paged.sh` now refuses that.
- That left time for two runs. The rows `payday` and `peak`, alternating repeats and a restart with a log were not measured.
- The reference would need hours for the whole target's 240 million transfers. `predict_roots` sums their drafts instead, and a test compares it with the reference. Its scan of the genesis
  still takes hours of CPU, so the run's roots came from a copy of it that gave each of 16 machines one partition. The committed program later gave the same two, and the reference's root for `base`.
