# Trie lookups and hashing

## Problem

State nodes took 9.1 µs of CPU a transaction, more than any other role. In a profile, 70% of the
resolve function's samples were on one prefetch instruction, and the hash kernel was only about 40% of
the root's time.

## Method

The 32-core EPYC virtual machine had a load average of 60 to 190, and the same binary's CPU time varied
by 30% from core to core. Variants therefore ran **at the same time, pinned to the same core**, which
made them agree within 2%, on two or three cores. Times are medians in ms of CPU for one partition:
`RAYON_NUM_THREADS=1 store_benchmark --keys 12500000 --partitions 1 --updates 14900 --creations 100
--blocks 150 --blocks-only`. Sharing a core makes every figure worse than on an idle machine.

The first runs were 1.6 to 2.3 times slower than expected. The benchmark had lost its huge pages when
the allocator's `no_thp` feature was enabled; the node had not.

## Roofline

A C loop on random lines in huge pages, with 16 to 22 ns of arithmetic for each item, included below:

| ns an item | 600 MB, 1 line | 600 MB, 5 lines | 5 GB, 1 line | 5 GB, 5 lines |
|---|---|---|---|---|
| prefetch 16 items ahead | 31 | 44 | 97 | 180 |
| prefetch 32 items in a tight loop, then use them | 23 | 48 | 42 | 52 |
| the same with 256 items, one line of each at a time | 22 | 195 | 41 | 207 |

Prefetching ahead, the textbook form, fails as the table grows. The explanation that fits is that a
prefetch which misses the TLB retires only after its page walk, so only walks within one reorder window
overlap. A 512-bit instruction took 0.18 to 0.20 ns in four dependent chains, as in BLAKE3, so a block
in 16 lanes costs 9 to 10 ns. An update's 29 hashes are then 4.2 ms for a partition's 15,000, and its
three lookups about 2.5 ms.

## Changes

Each row adds to the one before it.

| change | read | resolve | root | digest, encode |
|---|---|---|---|---|
| before | 2.49 to 2.55 | 3.17 to 3.30 | 11.5 to 12.2 | 0.54 to 0.71 |
| prefetch in bursts of 64; `get_prefix` as one load instead of bytes and shifts; hash records and nodes in place, with the value's digest kept in registers | 1.96 to 2.03 | 2.62 to 2.77 | 9.4 to 9.6 | 0.57 to 0.62 |
| a bucket's entry holds the boundaries of its eighths in the bits of its former count; the tag bit is set before the transposition | 1.76 to 1.86 | 2.09 to 2.28 | 9.0 to 9.2 | 0.55 to 0.59 |
| numbers encoded without branches (this build also had the switches below) | 1.83 to 1.92 | 2.20 to 2.28 | 9.3 to 9.6 | 0.46 to 0.50 |

The second row's changes were not timed apart, but only the last of them touches hashing. On the least
disturbed core the total is 1.4 + 1.5 + 6.9 ms, 1.5 times the roofline.

| tried | result |
|---|---|
| bursts of 16 or 32; first lines in a loop of their own; exactly a bucket's lines | within the noise |
| two interleaved AVX-512 states, again: eight chains had run at 0.12 to 0.15 ns an instruction | root 1% to 2% slower |
| the tag bit as a 32-byte array operation | root 12.7 instead of 9.5 (not on one core) |
| huge pages for the bucket directory and the whole tree | read 11% and root 1% to 4% faster, for 6.5 bytes a key: rejected |
| 11 lines of a bucket instead of 7; nodes prefetched before the leaves are hashed; other batch sizes | within 1.5% |

With the AVX-512 kernel disabled, the root takes 11.8 to 18.1 ms instead of 6.9 to 9.6.

## 125 million keys in one partition

`RAYON_NUM_THREADS=8 store_benchmark --keys 125000000 --partitions 1 --updates 3725 --creations 25
--blocks 300`, a sixteenth of a block, one run: read 0.6, resolve 0.4 and root 1.4 ms of wall time
(1.6, 1.1 and 3.1 ms of CPU), 57 bytes a key, 51 s of CPU to load and 35 s to reload from segments.
A change costs about 1.4 times as much to hash as at 12.5 million keys.

## Proofs

In the same run a proof took 11 µs at the newest version and 0.5 ms at 64 versions back. Under block
load even the latest committed version trails the hashed one, and `measure_queries --concurrency 16
--keys 128` beside `kiroa bench --accounts 50000000 --interval 30ms` found two faults:

- A proof rehashed each changed bucket in a batch of its own, and its ancestors without SIMD. Batching
  them by level took a proof 64 versions back from 1.04 to 0.53 ms (one core, at the same time).
- The coordinator repeats a query after 20 ms, and the replica ran every repeat. It now ignores a
  repeat of a running query. This was not timed by itself.

| one run each | before | after both |
|---|---|---|
| latest version | 24,000 proofs/s; query p99 874 ms | 89,000 proofs/s; query p99 42 ms |
| 60 versions back, 4 queries of 32 keys in flight | 3,700 proofs/s | 6,600 proofs/s |

Those 89,000 proofs/s are not free for the blocks. Their commit p50 was 34 ms, against 22 ms at 24,000
proofs/s and at 200, although the machine's other load had risen too. Nothing limits queries but their
three threads and their count.

## Prefetching for peak blocks

A stripe of a peak block has 2,000 changes, so the runs that the table's update prefetches leave the TLB before they are hashed. The root's
CPU time for 68,000 changes among 12.5 million keys, relative to the unchanged code on the same Xeon core at the same time; one run each:

| change | root |
|---|---|
| prefetch the directory entries before each batch is hashed | -5% |
| also its runs, and only the changed part of a run in the update | -6% |
| prefetch tree nodes into the L2 cache in place of the L1 | -2% |
| prefetch a parent's children; prefetch the parent inside the hash kernel | -1%; -3% |
| the first three, the children, and lookups into the L2 cache | -10% |
| build the undo tree from an array of prefixes, since 80% of its samples were one load in a bisection | -1% |

**None was kept.** On an idle EPYC with 2.5 million keys in a partition, a build with the first three and the children took 31, 29 and 29 ms from
staged to hashed on `skewed`, against 29 and 28 without, and 56, 60 and 58 against 52 and 54 on `uniform`. A third run without them waited for the host.
