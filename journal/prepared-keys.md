# Preparing the keys of preloaded batches

## Problem

On the production layout, a replica needed 11 to 20 ms from the last output of a preloaded `skewed` peak block to its vote, and 55 for `uniform`.
It has the keys of every batch [long before](preparation.md), and is idle for most of the interval.

In a profile of the replicas, the hash kernel was about 40% of staging and the root. The rest was waiting for memory: two lookups of each key, the other
records of its bucket, and data that another core had just written. 13.5 of a change's 21 hashes only recomputed its bucket, mostly for unchanged records.

## Roofline

A change of one among 12.5 million keys, in a block of 70,000, needs 2 hashes for its leaf, 2.9 up to its bucket and 7.3 above it: 850,000 hashes.
A C loop of BLAKE3's rounds in 16 lanes takes 6.6 ns a hash on an EPYC of family 26, without transposing its inputs. That is 5.6 ms of CPU, or **1.4 ms on four cores**,
and 0.5 ms for the third of the changes that awaits the serial executor. The digest's 2.9 MB add 0.1 ms, and the log's write and sync, 1 ms, can overlap.

## Options

| option | hashes after the output | memory for 100,000 keys | choice |
|---|---|---|---|
| A sparse trie of all prepared keys, as a flat schedule up to the root | 12.2 | 68 MB | Rejected on paper. It is built again for each further batch and each parent, needs a write-back, and reads as many cache lines as the stored tree has on those paths. |
| The same, once the block names its batches | 12.2 | 68 MB | Rejected on paper: about 15 ms of four cores, in a window that was shrinking to 10. |
| **Each key's record and its siblings inside the bucket; the stored tree above** | 12.2 | 15 MB | Built. |
| Also update the table after the vote | 12.2 | | Not built: by the timers below it would save 0.3 ms after an early round, and the tree would be ahead of its table. |

## Design

The entries are a cache **of a stripe's table, not of a version or a block**. So no subset or order of batches matters, nor whether the parent is hashed yet.

- A change that replaces an inline value, alone in its bucket, is written through its entry, which then has the new value and the same siblings.
- Every other change, and every split or merge of a bucket, takes the old path and invalidates that bucket's entries. So do creations and deletions. A miss costs one comparison in a sorted list.
- A lookup at another version than the cursor uses an entry only if the index of each write set in between excludes the key.
- Keys of overfull buckets, keys with a neighbor and values above 8 bytes are not kept.
- An entry expires once it is used, or eight deltas after a batch last named it. The cache has an eighth of the replica's pool.
- One job runs at a time, for about 32,000 keys, while nothing is staged or hashed. Lists that still wait when an output is complete are dropped, so a backlog prepares nothing.

The tree above the buckets, the summaries and the proofs are unchanged. [Early hashing](early-hashing.md#rounds) stays, and its rounds use the entries too.
I had meant to delete it, but with it the work after the last output is 3.4 ms, and without it 6.7.

## Results

Wall medians in ms on four cores of a shared EPYC of family 26, whose other cores were busy; three alternating runs:

```sh
RAYON_NUM_THREADS=4 store_benchmark --partitions 1 --keys 12500000 --updates 67000 --creations 3000 \
  --blocks 20 --blocks-only --unhashed 0 [--preparations 16] [--early-shards 8,3]
```

| | before the block | early rounds | resolve | root | digest and encoding |
|---|---|---|---|---|---|
| before | | | 2.0 to 2.2 | 8.5 to 9.2 | 1.6 to 1.9 |
| prepared keys alone | 10.9 to 14.0 | | 1.3 to 1.5 | 6.5 to 7.4 | 1.6 to 1.9 |
| the undo tree and the parallel digest alone | | | 1.9 to 2.3 | 7.4 to 7.9 | 0.8 to 0.9 |
| all | 9.9 to 11.2 | | 1.3 to 1.5 | 5.3 to 5.4 | 0.8 to 0.9 |
| before, with half of the lists early | | 5.2 to 5.5 | 1.5 to 1.6 | 3.8 to 4.0 | 1.6 to 2.0 |
| all, with 11 of 16 lists early in two rounds | 9.1 to 9.8 | 3.6 to 3.7, and 2.3 to 2.4 | 1.1 to 1.3 | 2.1 to 2.2 | 0.8 to 0.9 |
| 225,000 changes, before | | | 7.3 to 9.0 | 25 to 28 | 5.2 to 5.5 |
| 225,000 changes, all | 28 to 33 | | 4.5 to 5.4 | 14.5 to 14.9 | 2.0 to 2.3 |
| 5,000 changes, unprepared, before | | | 0.19 to 0.23 | 0.65 to 0.75 | 0.11 |
| the same, after | | | 0.24 to 0.27 | 0.69 to 0.80 | 0.16 to 0.19 |

The last digest was still divided between two threads. It no longer is, below 256 KiB.

**The cost is CPU time:** preparing takes about 35 ms for these keys and saves 10. On a machine that several nodes share, it competes with the shards' signatures.

| smaller change | cause | effect by itself |
|---|---|---|
| The undo tree bisects an array of prefixes, after a prefetch of the top nodes. | Each step of a bisection waited for a line that another core had written. On one core, [as tried before](trie-lookups.md#prefetching-for-peak-blocks), that does not show. | 5.6 ms of CPU before, 1.4 to 2.0 after |
| The digest is up to 16 BLAKE3 subtrees, and the stripes are encoded in parallel. The hash job starts with the digest. | The sync began 4.5 ms after staging on separate machines. | the last column above |
| The frame that holds only a commit is followed by zeros for the next block. | A sync of new space also commits the file system's journal. | Write and sync of 760 KiB, two runs of a Python loop: p50 1.8 and 1.3 ms before, 1.0 after; p90 3.3 and 1.4 before, 1.4 and 1.1 after. It doubles the log's writes until segments are reused. |
| Unpacking prefetches the indexed keys, and allocates only the result. | 2.5 ms of each block on the state machine's thread, and 490 kB for each part. | not measured by itself |

### In a cluster

`ed3f4faa` against itself with all these changes and the rounds, on 32 idle EPYC cores of a family that was not recorded; three alternating runs, every root verified. The first two rows have one replica with four
threads and a partition's share of a peak block. Their serial executor has a quarter of its work, so the early rounds have less time than on the production layout. The last row is that of one machine, with 15 blocks.

```sh
kiroa bench --preload --warmup-blocks 3 --inject-latency 1500us --workload WORKLOAD --accounts 12500000 --signers 500000 --partitions 1 \
  --transactions 75000 --interval 300ms --blocks 33 --set threads.critical_count=4 --set threads.io_count=2
```

| ms; before, then after | last output to logged | to hashed | p50 | slowest block | replicas' µs a transaction |
|---|---|---|---|---|---|
| `skewed` | 10.8, 8.6, 8.9; 7.0, 6.6, 8.3 | 15.1, 15.1, 15.9; 11.2, 11.0, 13.2 | 44, 43, 46; 39, 40, 43 | 52, 71, 137; 85, 87, 87 | 1.7; 2.5 |
| `uniform` | 26, 26, 25; 18, 18, 18 | 53, 56, 57; 37, 35, 39 | 82, 84, 86; 65, 65, 70 | 100, 149, 120; 81, 85, 79 | 3.8; 5.4 |
| twelve replicas, `skewed` | 27, 22, 20; 18, 19, 18 | 31, 30, 30; 19, 22, 20 | 95, 95, 97; 92, 92, 94 | 103, 104, 107; 101, 102, 116 | 5.7; 8.4 |

So the goal of 6 ms is met only in `store_benchmark`. The slowest `skewed` block is suspiciously constant after the change, and I did not find its cause. On one machine most of the gain is lost again, before the last output.
Unpaced, with the whole cluster on six cores, two runs each with and without the changes gave 348,000 and 364,000 transactions a second against 353,000 and 371,000, and preloaded 338,000 and 319,000 against 303,000 and 317,000.

## What remains

CPU in ms for the 70,000 changes without early rounds, from timers around the functions:

| resolve | undo tree | table | leaves up to prepared buckets | other buckets | above the buckets | in all | roofline |
|---|---|---|---|---|---|---|---|
| 4.0 | 1.4 | 4.3 | 6.0 | 1.2 | 6.1 | 23.4 | 5.6 |

Hashing is at 2.4 times its roofline: a hash above the buckets takes 12 ns, of which the transpositions and the bounds checks do not overlap with the rounds. The other 10 ms move
70,000 changes between arrays, and write one record each to a page that the TLB lacks. After early rounds, about 1 ms of the 3.4 merges and compares all changes again.

| tried | result |
|---|---|
| Prefetch 2 KiB ahead in every linear pass, and each parent inside the hash kernel ([patch](rejected/prefetch-linear-passes.patch)) | root 5.3 ms before and 5.2 after; with an early round 2.18 and 2.19 before, 2.35 and 2.19 after |
| Two interleaved states in hand-ordered assembly, in the C loop only | 4.6 ns a hash instead of 6.6. By estimate 0.2 ms after early rounds, and 1.5 ms for `uniform`. It needs all 32 registers, so it cannot be written with intrinsics, and was not built. |
| Prepare the keys of ordinary reads, for whole blocks | Not built. At base load the root ends with the log's sync, 1.3 ms after staging. |

## Tests

`p1_prepared_keys_change_no_write_set_root_read_or_proof` runs forks, replays, early rounds and concurrent preparations beside a store that prepares nothing. It failed for each of seven
removed checks: either invalidation, the removal of invalidated changes, long values, the write sets in between, the replay's reset, and neighbors.
An eighth, for the next change in the same bucket, only saves work.
