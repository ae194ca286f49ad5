# A block's latency on paged replicas

**Problem.** With 5 billion keys, base load took 260 ms against a limit of 57, and the median replica needed 0.9 cores for sustained load.
[The earlier tables](time-breakdown-paged.md) had no profile, and the profiles in [trie-paging.md](trie-paging.md) had a tenth of the keys and no system calls.

All figures are for one partition of three replicas with 312.5 million keys and its sixteenth of the load (`PARTITIONS=1 benchmarks/scale/paged.sh`).

## Where the time goes

Separate two-core machines, EPYC family 25 on busy hosts, 1% of messages 2 s late, every final root verified. The new build has the first seven changes below.
The cells are medians of the first and the last node, in ms after the scheduled time. The runs are in their order.

| load | build | summarized | values read | collected | staged | hashed | p50 / p99 | replicas' CPU, µs a transfer |
|---|---|---|---|---|---|---|---|---|
| base | `36d0cf22` | 4 to 7 | 20 to 49 | 52 | 55 | 63 | 68 / 93 | 184 |
| base | new | 5 to 8 | 19 to 47 | 49 | 54 | 60 | 65 / 185 | 154 |
| base | new, under `perf` | 4 to 8 | 20 to 58 | 61 | 65 | 72 | 76 / 159 | 159 |
| base | `36d0cf22` | 4 to 7 | 21 to 64 | 67 | 70 | 79 | 83 / 199 | 201 |
| sustained | new | 5 to 11 | 17 to 53 | 63 | 74 | 89 | 92 / 190 | 96 |
| the same without a zone | new | 5 to 11 | 22 to 55 | 62 | 72 | 88 | 92 / 391 | |
| sustained | `36d0cf22` | 8 to 14 | 24 to 57 | 65 | 76 | 94 | 100 / 180 | 94 |
| the same without a zone | `36d0cf22` | 8 to 14 | 36 to 82 | 88 | 101 | 125 | 134 / 1,050 | |

These runs do not rank the builds' latency: one disk did 65,000, 27,000, 14,000 and 21,000 reads in a busy second in the four base runs, and the others 39,000 to 60,000.
The new build's sustained run also merged 2,200 bytes a transfer instead of 1,600, probably because its faster warm-up had left more to merge. That warm-up did 56,000 transfers a second against 46,000, and merged a third less.

- **The reads are 40 to 55 ms of a base block, and the disks set that.** A partition needs 5,200, and its three disks did 115,000 to 160,000 a second together, not 300,000. A replica's cores were 79% idle.
- **The slowest blocks waited for one replica's reads,** which were hedged only after about 140 ms.
- Staging and hashing take 11 ms of a base block, and 26 of a sustained one.

A replica's processor time for a base block, from `perf` on one busy machine. Its three replicas shared a disk, which inflates the second row.

| threads | before, ms | after the first four changes | of what |
|---|---|---|---|
| disk jobs | 45 | 33 | over 40% is the kernel; the rest checks buckets and imports the peers' |
| io_uring's kernel workers | 27 | 6 | reads that found the device's queue full |
| staging, hashing and the helper of all parallel sections | 27 | 22 | cache and TLB misses; hash kernels have a tenth |
| merges | 12 | 11 | half is the kernel, and a quarter hashing |
| network | 12 | 11 | |

## Changes

One-machine figures are from six cores that ran nothing else, beside 26 overloaded ones that shared the caches and the disk. Processor time varied by 15% between equal runs.

| change | cause | gain by itself |
|---|---|---|
| A running sum of a table's memory | Each call summed the 256 segments of each stripe that it touched. A small state has few, so no earlier profile showed it. | 295 to 278 µs a transfer, one run each, which is within the noise |
| The nodes above the segments in one batch | They took 8,000 scalar hashes for every block. | That function had 3% of the samples, and left the profile. |
| About 160 reads in flight for the process, and completions that wake a thread only in batches | Four threads had 512 in flight, and Linux hands each beyond 256 to a kernel thread. All four also finished together, and then hashed while the disk was idle. | A sole replica of 16 million keys, with the previous change: 150 and 135 to 105 and 98 µs; p50 43 and 34 to 36 and 31 ms |
| Routine merges start between blocks | A block's log append made a merge due, which then ran beside that block's hashing. | None measured with six cores for three replicas. If blocks always overlap, merges run as before, a 128th of a round later. |
| Prefetches of segments, files and overlays; vectors of the right size | a flat profile of misses, and 10% in the allocator | 223 to 194 µs, and 12 to 10 ms from the outputs to the root, in one pair of runs |
| A slice goes to the replica that would finish it first | Proportional rounding gave a slow replica one slice too many in many blocks, and a block waits for the worst of 16 partitions. | Computed: the last read ends after 14 instead of 20 slice times with rates of 10, 1 and 1, and after 7 instead of 9 with 3, 3 and 1. A backlog of 16-slice blocks can lose 12% of the disks' rate. |
| The credited keys travel with the read | They had their own message, job and two messages of buckets, and a hedge lacked them. | With the previous change, 355 to 292 messages a block, 208 and 200 to 191 and 200 µs, and p50 83 and 96 to 79 and 82 ms |
| A replica subscribes once it has a leader | Each shard's first block read two replicas, and each replica read the credited keys. On three slow disks, a run began with a backlog of 14 blocks. | With the next change, and on a less busy machine, that backlog lasted 4 blocks |
| A paged read is hedged after twice its partition's usual latency | The delay was four times the mean of all partitions. That was late for a stalled replica, and by calculation early enough to repeat half the reads of a partition with three slow disks. | Half the base load, one disk stalled for 300 ms in every 2.5 s: the slowest block took 100 ms instead of 161, in one pair of runs |

With disks of 10,000 reads a second (`benchmarks/slow_reads.c`), before the last two changes, 80 base blocks had a p50 of 140, 173 and 272 ms with one, two and three slow
disks. None left a lasting backlog. With three, the reads alone take 200 of the 300 ms. With all changes and three slow disks, 200 blocks had a p50 of 241 and a p99 of 293 ms, and their root was verified.

## Not built

| option | why |
|---|---|
| Huge pages for the whole process (`MIMALLOC_ALLOW_THP=1`) | It saved 22% of the user time in one run, but took 400 MB more, which the memory limit does not count. For the index alone it needs an allocator, because each merge replaces a segment's arrays. |
| Reads before the credited keys | It could answer a quarter earlier, but the outputs would overtake the peers' buckets, and each replica would read them again. |
| Merges that hash only changed buckets | It gains in a short run after a genesis. Over a whole round of uniform load, about 90% of the buckets change. |
| A filter for absent keys | A quarter of the reads are for a sender's absent flag, and the disks are the limit, so this is the largest remaining gain. It needs a new form of the index. |
| An earlier plan under a small backlog | From three unexecuted blocks on, a plan waits for the next block's summaries. That probably explains `planned 263` after `values read 218`. It needs blocks that take two intervals, so the cure is a shorter block. |

## Wrong guesses

- **The processor limits base load.** It does on one machine. On separate ones, a fifth less processor time moved the median by less than the disks vary.
- **Feeders can measure latency.** They begin their schedule when they learn of the first commit, so every latency has a constant error: -8 and +346 ms in two runs on one machine.
  The p50 of 491 ms in the earlier table came from feeders. `paged.sh sustained` uses the client alone.
