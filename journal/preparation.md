# Work on a batch before its block is ordered

## Problem

Preloading hid only the upload and the signatures. On separate machines, a preloaded block of 300,000 transactions was
assigned after 9 ms, summarized after 25 and had its values after 50. Two replicas of three then got its outputs with
whole keys. With [the planner](partitioned-planner.md) out of the way, the reads were the longest path to execution.

## Options

| question | options | choice |
|---|---|---|
| The fee recipient is unknown before ordering. | Guess the context, and declare again on a miss; let the runtime name placeholders. | Placeholders. The recipient changes with the proposer, and checking a guess costs as much as declaring. |
| What is read early? | Values at the last committed version, used if that is the read version; the same, corrected through the serial executor; only the keys travel early. | Only keys. |
| Are summaries sent early? | Under a seed for each epoch, with a cache on the coordinator and a patch for the fee keys; after the assignment. | After the assignment. |
| Where are the keys kept? | On the replica that will be read; on all. | On all, because outputs can then use indexes everywhere. |

**Early values** were my first design, and I had announced it before I counted the bytes. A read is 32 bytes for the key and
about 6 for the value, so the keys are nearly all of its transfer. Values would be read again after every commit while a
batch waits, would be useless whenever blocks overlap, and would need a second argument for P2. Keys are a function of
the batch. What remains after ordering is one round trip with the lookups, beside the planner's round trip.

**Early summaries** were not built. A `skewed` peak block now has 1.7 MB of summaries, which is 4 ms on the coordinator's
link. By estimate the planner's path would go from 11 to 3 ms, but the reads take about 7, so the gain is 4 ms. It needs
a seed that outlives chains, a cache with a miss path, and the fee keys' classes, which only a shard can derive.

Both were built later: see [summaries](summaries-before-ordering.md) and [values](values-before-ordering.md) before ordering.

## Details that matter

- A prepared slice and an unprepared backup must send the same bytes. A placeholder is replaced in place, so keys keep
  their indexes. If the fee recipient's key is already in the slice, the slice declares again. Its reads are the same
  either way, because a placeholder may only be credited.
- The output may use indexes only at a replica that has confirmed the list within the attempt. An acknowledgement before
  ordering would be off the critical path, but the cache could evict the list afterwards, and the block would stall.
  Each further replica therefore gets a request for no keys.
- With three replicas, that is 9 messages for each slice and partition in place of 2, so lists below 1,024 keys stay inline.
- Lists wait while the shard executes a final block, whose outputs would otherwise queue behind megabytes of keys.
- The first test of a missing list delayed a shard's bulk connection in the simulator. That made the shard suspect, with
  or without lists, and caused retries. The test now drops the lists in a scripted cluster.

## Result

Preloaded `skewed` blocks of 300,000 on the machine of [partitioned-planner.md](partitioned-planner.md), three runs each:

| ms | summarized | prefetched | planned | p50 | p99 of 12 blocks | messages, MB a block |
|---|---|---|---|---|---|---|
| `c002f14` | 29, 25, 24 | 35, 32, 33 | 34, 30, 30 | 131, 120, 127 | 147, 138, 150 | 1,130, 53 |
| with preparation | 10, 10, 10 | 18, 18, 19 | 16, 18, 16 | 107, 111, 111 | 123, 119, 128 | 1,590, 74 |

Access sets and stored keys were measured only together. The total of bytes grows, because every replica gets every key.
