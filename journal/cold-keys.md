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

## Failed reads

The first version of the repair asked a peer for the segment at the replica's committed version and nothing else. A replica that cannot hash stays at that
version while its peers prune it, so it now copies a whole state after four refusals.

The simulator found two defects in the first 1,500 seeds with failed and damaged reads:

- A start reads no records, so it met a damaged segment only when it hashed an uncommitted block. That counted as a read error, and the node exited every
  10 s instead of moving its files aside. The start now reads the whole file to tell the two apart.
- A checkpoint took every file that was written since it began for current. A peer's copy is such a file, but has the height of its request, so a repair
  ended while a start still needed older log. An assertion caught it in 7 seeds.

**Open.** A paged replica with a damaged segment can be the only source of a `kiroa recover`, which then cannot fill the other replicas. The simulator
skips the recovery of a cluster that is beyond its tolerance and has a flipped bit under a memory limit.

## The memory budget

The division of `storage.memory_bytes` is fixed. Giving the store whatever the versions and buffers do not use at the moment was rejected, because one
burst would page stripes out, and they return only at a start.

The first guess of 64 MiB for the process itself was wrong. With a budget of 140 MB, 4 million keys and 2,000 uniform transactions every 300 ms (one run each, on a busy machine):

| allocator | resident | cores |
|---|---|---|
| default | 221 MB | 0.67 |
| `MIMALLOC_PURGE_DELAY=0` | 133 MB | 0.97 |

So about 90 MB were freed pages that the allocator had not returned yet. Returning them at once cost too much, and the base is now 160 MiB. This excess
should grow with the rate of reads and merges; the eighth for buffers has to cover that, which is not measured at peak load.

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
