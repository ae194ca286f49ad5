# Records on disk

## Problem

A resident key takes 67 to 80 bytes, so five billion keys with three replicas would take 1 TB. The goal is 10
bytes a key with the same roots, proofs and versions, while a state that fits keeps its speed.

A prototype with 200 million keys had shown the way: immutable segment files, the hashes of buckets of about 24
keys in memory, an overlay of changed records, and a cache that holds a wanted record with a *stub* for each
subtree beside it. It took 9 to 12 µs of CPU, one read and 500 written bytes for a cold change, and 6.9 bytes a
key. It had no versions, no bucket splits and no concurrent merges.

## Decisions

### The overlay is at the cursor

The prototype's design put only committed changes in the overlay. The tree is ahead of them, so the keys of
uncommitted versions had to be pinned in the cache and to override the overlay, and a merge needed each
version's old bucket hashes. That was expected to be the riskiest part.

Write sets are reversible, so the overlay can follow the cursor instead, as the resident table does. Then
*file + overlay = tree* whenever the lock is free, and:

- The cache is only a cache. There are no pins, so no attempt can hold memory or leak it. A call keeps the bytes
  that it read until it ends, so it completes even with an empty cache.
- A merge at version V writes file + overlay + the path from the cursor to V. The new segments are a table of
  their own, to which the path back is applied like any block. That produces the new overlay, and its root must
  equal the old one. The stripe hands later cursor moves to the merge, so V may be pruned before the install.
- Paging a stripe out, repairing a segment from a peer and exporting are that same function.

The price is that a merge hashes all of its records. It is 1.5 to 1.7 µs a change in all, against the 0.5
estimated for one that hashes nothing. In return a merge cannot copy damage into a file with a fresh checksum.

### A stripe is resident or paged

| option | result |
|---|---|
| one table whose bucket size follows the budget | not built. A resident record would be in both the cache and the overlay, and the prototype's root was 4% slower at best and 3.5 times slower with buckets of 24. Going from 3 to 24 without a restart needs two forms at once anyway |
| **each of the 32 stripes has one of two tables** | chosen. Files, log, versions, write sets, resolution and the ends of proofs are shared; lookup, update and the middle of a proof are not. The resident path is the old code |

A stripe is paged out by a merge of all its segments, when the resident stripes plus three times the indexes
exceed the limit. Only a restart loads it again.

### The log stays compact while resident

The design logged every record and bucket hash: 87 bytes a change instead of 8. At 2 million changes a second
that is 170 MB/s for each replica, for a restart that a resident state does not need. Only paged stripes log
them, in 95 bytes. The hashes are hints: a restart reads the buckets that lack one, which covers a peer's blocks,
another bucket size, and the blocks around a page-out. So rank encoding was not deleted, as had been planned.

### The tree above the buckets has any shape

A complete tree with extra branches for ground keys would have repeated `branch_hashes` and `undo_tree`. Each
segment instead has an explicit tree, numbered breadth first. Its complete levels are a heap, so an ordinary
lookup follows at most two or three links. A bucket splits above 40 records when it is written, and in memory above 64
overlay entries; the halves then share one run of the file. The links take 12 of a bucket's 92 bytes.

### Attempts instead of blocking reads

No table method reads a file. It requests buckets and returns; the calling thread reads those of all stripes in one
batch and tries again. No lock or hashing thread waits for the disk, and the order of reads is deterministic.

### Old hashes only for proofs

Without them, a proof 64 blocks of 15,000 changes back would read about 470 buckets (computed, not run). A version
keeps the old and new hash of each changed bucket, and of nodes above more than 16 of them, in 74 bytes. A proof
then reads one bucket.

## Measured

`RAYON_NUM_THREADS=1 paging_benchmark --keys 25000000 --blocks 300`: blocks of 15,000 changes, a limit of 8 bytes a
key, no system calls included. Single runs on one AVX2 core of a machine with a load average of 50.

| µs a change | open and read | resolve | root | merge | total | reads | merged bytes |
|---|---|---|---|---|---|---|---|
| uniform | 5.5 | 0.4 | 1.7 | 1.7 | 9.4 | 0.99 of 1.1 KB | 447 |
| 90% to 100,000 keys | 0.9 | 0.3 | 1.3 | none yet | 2.5 | 0.11 | |

The index takes 3.6 bytes a key, and the overlay and the cache 2.2 each. The profile is flat: the hash kernels have 29% of the
samples, and no other function above 5%.

With 12.5 million keys and a limit of 10 bytes a key, one run each:

| most records in a bucket | index, bytes a key | read, bytes | open, µs | total, µs |
|---|---|---|---|---|
| 20 | 6.9 | 586 | 3.3 | 7.0 |
| **40** | 3.6 | 1,103 | 3.9 | 6.4 |
| 80 (two stripes were resident) | 1.8 | 2,070 | 6.0 | 8.9 |

Smaller buckets hash less, but their index takes the overlay's memory, so merges cost more than they save.

Each stripe first had an equal share of the cache, which I expected to suffice for hashed keys. A block that
creates keys with a common prefix (`--prefix-bits 30`) is all in one stripe, so its buckets were evicted between
reading, resolving and hashing: 2.25 reads and 18.7 µs a change. Evicting from the largest caches after each call
gives 0.62 reads and 9.1 µs, and costs uniform blocks 1% (9.28 against 9.19 µs, on one core at the same time).

## On a machine that ran nothing else

32 EPYC cores, three runs. The host delayed the processors in the first two, so the ranges are wide.

| µs of CPU a change, `paging_benchmark` as above | run 1 | run 2 | run 3 |
|---|---|---|---|
| uniform | 7.1 | 11.8 | 7.4 |
| 90% to 100,000 keys | 2.3 | 4.0 | 2.6 |

A resident store of 12.5 million keys, `store_benchmark` with 15,000 changes on four threads, as the sum of the
median wall times of reading, resolving and the root: 4.97, 16.1 and 4.69 ms before paging existed, and 4.78, 15.2
and 5.08 ms after. The differences, -4%, -5% and +8%, are within the noise, which is too large to confirm 5%.

`compare_commits kiroa` in `benchmarks/conventional` runs the real storage on four cores: direct reads, the log's
fsync, and merges beside the blocks, which run back to back. The 200 million keys had a limit of 6 bytes each, and
the 50 million of 8.

| keys | changes x blocks | p50, ms | p99, ms | CPU, µs a change | written bytes a change | process, bytes a key |
|---|---|---|---|---|---|---|
| 50 million | 2,000 x 20 | 27-42 | 34-50 | 16-26 | 627 | 6.7-7.4 |
| | 15,000 x 12 | 144-215 | 166-247 | 17-25 | 543-561 | 8.9-9.6 |
| 200 million | 2,000 x 50 | 25-30 | 34-46 | 14-19 | 609 | 4.7-4.9 |
| (two runs) | 15,000 x 330 | 144-180 | 176-223 | 19-21 | 590 | 7.4 |
| (two runs) | then 15,000 x 70 | 143-188 | 216-227 | 18-23 | 594 | 7.4 |

The restart after those blocks took 2.0 and 2.7 s; they are about a third of a merge cycle's log. The first run of 200
million keys was cut off by the script's limit of 130 s. Blocks reach 80,000 to 105,000 reads a second. The CPU time is
about twice the prototype's 9 to 12 µs; the trie has 7 of it, and the rest was not profiled.

`nomt` printed no row for 50 million keys within 110 s, when it was loaded one key range at a time. With commits that span
all ranges it loads 100 million, and [the manual](../docs/scale.md#one-machine) has the comparison.

## Limits

- A paged stripe does not become resident when memory is freed, until a restart.
- A restart with a lower limit reads one bucket for each compact log entry, and its overlay can exceed the limit until merges have run.
- Below 1.5 times the index the limit is exceeded, since merges would otherwise write a segment for a few changes.
- The cache is trimmed after each call, which can exceed the limit by the buckets that it reads.
- Keys that share a stripe are opened and hashed by one thread.
- An open bucket keeps every record that was ever wanted from it, until it is evicted whole.
- An absent key costs a read; there is no filter.
- Keys that share 60 bits are one bucket, and those that share 40 one segment.
