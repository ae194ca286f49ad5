# Signatures beside the running block

## A late batch

**Problem.** With [even uploads](result-behind-preload.md#even-uploads), the eight slowest of 63 peak blocks in the production layout had their last signature 42 to 115 ms after the
scheduled time, and the typical one 8. A batch of 18,750 needs 55 ms on its shard's two cores there. Its upload had been late and was repeated, or its shard was slow, in four of them that of the serial
executor. Most other shards were idle.

| option | verdict |
|---|---|
| The client divides every batch among several shards. | Not built. Each part becomes a slice, with all its messages, in every block. |
| Every batch goes to two shards. | Not built. It doubles the upload and the signatures, and does not help the last batch. |
| The shard sends chunks to others at once. | Not built. If all batches are late, nobody is idle, and it adds 30 MB. |
| The shard asks, and idle hosts of the block offer (chosen). | One more round trip. A block whose batches are verified sends nothing. |

**Result.** Four shards on one core each, 1 ms each way, 48,000 `skewed` transactions every 300 ms in four batches, `--preload-spread 300ms`; `benchmarks/client_link.py` with
a build without link-time optimization, and other load on the machine's other cores. Three alternating runs of 20 blocks, with every root verified:

| ms | last signature, p50 | result, p50 | result, p90 |
|---|---|---|---|
| the shard alone | 85, 90, 72 | 124, 128, 100 | 135, 143, 124 |
| with two helpers | 49, 42, 44 | 86, 72, 71 | 100, 88, 90 |

It costs 110 kB for each chunk of 640, and at most 12 chunks are verified twice. They can delay the slice's own messages on a slow link. The runs of whole blocks are not shared,
because their shards are all busy at once.

## Critical jobs behind signatures

**Problem.** At base load in the production layout, a slice's job waited 1.6 ms at p97 while signature jobs ran, against 0.4 otherwise. The worst such delay of a block had a median of 1.7 ms.
Stolen cores explain a part. `benchmarks/wakeup_latency.c` shows the rest: once the kernel has given a thread of nice 15 its turn, it keeps the core until the next tick of 4 ms.

| two busy threads on two cores | p99 delay of a job of 0.8 ms at nice 10, ms | verdict |
|---|---|---|
| nice 15, as now | 2.5 to 3.5 | |
| nice 19; a slice of 0.1, 5 or 20 ms; `SCHED_BATCH` | 2.8; 3.6, 3.8, 4.3; 3.5 | no gain |
| `SCHED_IDLE` | 0.1 and 1.9; 10.6 in a disturbed run | Any neighbour starves it, and only a privileged thread can leave that policy. |
| a yield every 1.5, 0.4 or 0.15 ms | 1.4, 0.7, 0.4 | It needs a hook inside every runtime's verifier. |

**Choice.** A shard's signature thread starts no job while its core is needed by a queued or running critical job. One thread always may. That needs no privilege, and only the node's own work delays signatures.

| measurement, three alternating runs | before | after |
|---|---|---|
| from the last run to the last summary at base load, 8 shards on 2 cores each, on a host with stolen time; difference of the p50, ms | 4.3, 2.6, 2.6 | 2.4, 3.7, 1.3 |
| the same with 2 shards and 4,500 transactions | 1.2, 1.0, 1.1 | 1.2, 1.0, 1.0 |
| base p50 with 3 shards and all nodes on 6 cores, ms | 60, 56, 56 | 54, 56, 55 |
| unpaced `skewed` there, thousand a second | 313, 363, 329 | 360, 394, 371 |
| unpaced `uniform` | 338, 351, 367 | 362, 329, 297 |

The gain is about 1 ms at best, and these runs do not establish it.

## Rejected

[Decompressing and hashing a preloaded batch on a signature thread](rejected/parse-batches-on-signature-threads.patch), instead of the API's thread at the niceness of critical jobs. With 150,000 transactions on 8 shards
and even uploads, the p50 was 55, 113 and 56 ms against 53, 171 and 76, on a host whose stolen time varied far more. From the last signature to the last output took 10 to 12 ms against 12 to 15, which establishes no gain.
It makes the acknowledgement wait for a thread of low priority.

## Cost on each interface

`python/benchmarks/measure_interfaces.py` with 3 shards and all nodes on 6 cores, alternating, without and with the changes of this entry and of [the client](result-behind-preload.md). Medians in ms:

| interface | 200 transactions, without | with | 20,000, without | with |
|---|---|---|---|---|
| Rust client | 13.4, 13.5, 13.8 | 13.6, 12.7, 14.6 | 75, 81, 77 | 83, 81, 80 |
| plain gRPC | 13.8, 13.3, 13.1 | 13.6, 12.7, 15.8 | 81, 90, 84 | 88, 87, 88 |
| Python | 16.7, 15.6, 16.4 | 15.6, 15.6, 18.4 | 92, 85, 93 | 86, 83, 83 |
| unpaced, for a block | 5.4, 4.8, 5.3 | 5.6, 5.1, 7.0 | 69, 79, 80 | 76, 74, 78 |
