# Cold keys in the replica

**Problem.** A paged store reads a bucket from disk for each key that is not cached. The state machine must not wait for that, a
quorum must not pay the wait twice, and a failed read must never become an absent key.

## Who reads

| option | result |
|---|---|
| An `open` job before every read and staging, which pins its keys until the version is hashed | The plan. Dropped before it was built: every path (queries, proofs, catch-up, pruning) would need the extra step, and a missed pin would be a wrong answer. |
| Every store call reads what it lacks, and opening only fills the cache | Chosen. The calls already ran in jobs, so the replica was correct once it handled one new error. |

Reads of a paged store run in the class `Disk`, on two threads for each core, so they do not occupy the threads of staging and hashing.
Staging waits for the open jobs of its own height, since it would otherwise read the same buckets again. It does not wait for those of
later or unordered blocks, which under a backlog would add their reads to its latency.

## Who learns the keys

A slice reads from one replica, and never reads the keys that it only credits. Without a hint, the other replicas start to read after the output.

| option | result |
|---|---|
| Always send the keys to every replica | 192 more messages a block in the production layout, about 1.5 µs a transaction (estimated), also for a resident state. |
| The reading replica forwards them | One more hop, and it lacks the credited keys. |
| A flag in the read reply | Describes only the replica that answered. |
| A paged replica subscribes when it gets an output without keys | Chosen. A resident state sends nothing, and a restart of either side costs one block without hints. |

Read-only keys are left out, because only the reading replica needs them. The keys of a preloaded batch already go to every replica, which opens
them all. The gain of the hints by themselves is not measured.

## One read for all replicas

Each of three replicas read the bucket of every changed key: 3.33 reads for a transfer on each disk, where the partition needs 4 in all.

| option | result |
|---|---|
| A filter for absent keys | Saves a tenth, and its answers are not checked against the tree. Not built. |
| Each replica reads a third of every slice's keys, and waits for the other two thirds | The reader needs all of its keys, so this adds a hop to each read, and a timeout for each peer. Not built. |
| Each replica reads its own share first, and then the others' until their buckets arrive | Needs no timeout, but all three finish at once and would repeat each other's last jobs. Not built. |
| **The replica that answers a slice's read also opens its credited keys, and sends the open buckets to its peers** | Chosen. The buckets leave before the read's reply, so they normally arrive before the output, and nothing waits for them. A staging reads what it lacks. |

An open bucket is a Merkle proof, so the receiver trusts nothing: it hashes about 6 nodes instead of 48, and compares the result with its own bucket hash. A bucket that changed in
between is dropped. One check was not obvious. A lone leaf's hash is the same at every depth, so a leaf below a branch with an empty side would match and still
present its true position as empty. Such a branch is refused.

With 5 billion keys at base load, reads fell from 3.31 to 1.47 a transfer on each replica, and the replicas' CPU from 310 to 229 µs. The messages of a block grew from 18 to 48 MB.
That is one run each, and both had a backlog.

## Disks of different speeds

That run was meant to show why base load took 260 ms. It took 10.3 s before the sharing, and 7.7 s with it. The guesses had been serial phases, two cores, and suspicions.
`/proc/diskstats` showed another cause: 30 disks answered in 1.4 to 3.9 ms and were 7 to 24% busy, but 18 took 12 to 42 ms, and those that were saturated did 5,500 to 15,400 reads a second.
`fio` had been run on one partition's three machines, and its 110,000 is the speed of the better kind. Each block waits for the slowest of 16 partitions, and one had three slow disks.
The run also showed that replica 0 read 7,700 buckets a second and the others 4,200: under a backlog a block has four slices, and slice `i` read replica `i mod 3`.

| option | result |
|---|---|
| Hedged reads | Already there: 3,464 in that run. The second replica lacks the credited keys, so all three read them while staging. |
| Leave out the replica that is usually last | Already there, and it cannot tell a slow disk from a slow processor beside the only fast disk. |
| A periodic probe of random buckets | A probe that tells 10,000 from 100,000 needs about 500 reads. Not built. |
| **Shares in proportion to the measured rate** | Chosen. A replica reports the bytes that its disk jobs opened for each millisecond in which any was pending. A 32nd of the fastest share keeps measuring a slow one. |

The keys of a preloaded batch are still divided equally, since the replicas do not know each other's rates.

## Failed reads

The first version of the repair asked a peer for the segment at the replica's committed version and nothing else. A replica that cannot hash stays at that
version while its peers prune it, so it now copies a whole state after four refusals.

The simulator found two defects in the first 1,500 seeds with failed and damaged reads:

- A start reads no records, so it met a damaged segment only when it hashed an uncommitted block. That counted as a read error, and the node exited every
  10 s instead of moving its files aside. The start now reads the whole file to tell the two apart.
- A checkpoint took every file that was written since it began for current. A peer's copy is such a file, but has the height of its request, so a repair
  ended while a start still needed older log. An assertion caught it in 7 seeds.

A `kiroa recover` beside a damaged segment waited for ever in two ways. The first guess, that no source could fill the others, was only one of them:

| case | remedy |
|---|---|
| Every source has the damage. | The evidence names the file, and the command fails after 10 s without progress. The simulator requires that of a recovery that does not end. |
| A voter that has caught up has the segment, but only sources were asked. | Every voter of the first record is a peer. |
| A lagging replica has logged blocks that it cannot hash, so it never becomes quiescent, although three others are intact. | It counts as one whose log write hangs, and is left out. It has acknowledged none of those blocks. |

## The memory budget

The division of `storage.memory_bytes` is fixed. Giving the store whatever the versions and buffers do not use at the moment was rejected, because one
burst would page stripes out, and they return only at a start.

The first guess of 64 MiB for the process itself was wrong. With a budget of 140 MB, 4 million keys and 2,000 uniform transactions every 300 ms (one run each, on a busy machine):

| allocator | resident | cores |
|---|---|---|
| default | 221 MB | 0.67 |
| `MIMALLOC_PURGE_DELAY=0` | 133 MB | 0.97 |

So about 90 MB were freed pages that the allocator had not returned yet. Returning them at once cost too much, and the base is now 160 MiB. This excess
should grow with the rate of reads and merges, so no fixed division covers it.

With the larger base, a node with 224 MiB still reached 494 MiB under a backlog, on 32 overloaded cores. Three changes were made together, and their separate gains are not measured:

| change | cause that it removes |
|---|---|
| at most 8 threads for disk jobs | There were 64, each with a ring's buffers, the buckets of its call and its own allocator pages. |
| a call reads about 1 MiB of buckets at a time | A bucket has 40 times the size of its key, and a call held all of its own. |
| a thread releases the allocator's free pages within 64 MiB of the limit | They are now a cache that yields, and a node far from its limit pays nothing. A shorter delay for all nodes would have slowed resident ones. |

On four cores, 100 unpaced blocks of 2,000 transfers among a million keys took 399 to 437 MiB of 224 before, and 210 in one run after.

## At scale

[The manual](../docs/scale.md#state-on-disk) has the figures. The question for separate machines was whether two cores and their virtual disk can carry a sixteenth of each load.

- The disk limits sustained load, but explains base load only in part. With 16 partitions (`a6a99058`, one run), sustained load reached 164,000 of 300,000 a
  second. Base load took p50 260 and p99 457 ms, against 110 and 161 for one partition, although a replica's 4,200 reads need only 40 ms. `fio` gets 105,000 to 120,000 reads a second with 1, 4 or 16 jobs. The guess that 16 rings of depth 128 overfill the queue and lose
  throughput was wrong, and the scheduler `none` gains about 5%. Blocks reach 70,000 to 85,000, because a call hashes between its reads and merges share the disk.
- So only fewer reads help. A filter for absent keys would save one of four on the reading replica, which is a quarter with one replica and a tenth with three. It was not built,
  because an answer from a filter is not checked against the tree.
- Under a backlog, a transfer took 3.8 reads on each replica instead of 3.3, with 21 retries and 23 hedged reads in 203 blocks. A parked read also ran a prefetch beside the job that opened the same keys, and no longer does; the gain is not measured.
- A transfer took 46 ms for each piece of 3.2 MB, of which the source merged for 18. Neither side was busy. The source could prepare the next piece while it sends one.
- A start read every header twice, the second time on one thread, and no longer does.
- The reference for 5 billion keys shares one scan among all block files. It still took 33 minutes on 32 cores, three times the estimate, mostly in the serial execution of 88 million transfers.

## Hashing while outputs arrive (not built)

CPU time of one resident replica for a `skewed` block of 75,000 transactions over 6 million keys, its share of a peak block (AVX2, a busy machine, from `perf`):

| work | ms |
|---|---|
| hashing and table updates | about 105 |
| resolving | about 20 |
| reads | about 15 |
| log | 11 |
| unpacking and grouping outputs | about 4 |

Outputs are already unpacked as they arrive, and the log already runs beside hashing, so moving the former into jobs would gain almost nothing. Only hashing
each output on arrival can shorten the time after the last one. That needs provisional versions, and a cursor move that rehashes only the keys whose values differ between
two versions. Sixteen pieces would rehash the upper levels sixteen times, about 45% more hashes (estimated), so two or three are the candidate.
