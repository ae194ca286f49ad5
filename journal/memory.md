# Memory after restarts and under a backlog

Both were measured with `cargo build --release --features heap-log`, with which every node logs the bytes that are
allocated and not freed (the *live heap*) and its resident memory once a second. The trie's tables are mapped
directly, so they count only as resident.

## Restarts

**Problem.** After 100 restarts of other nodes, a shard had grown from 33 to 52 MB. Resident memory alone cannot tell
a leak from pages that the allocator keeps.

```sh
kiroa chaos --accounts 2000000 --replicas 1 --coordinators 1 --faults state-restart,coordinator-restart \
  --count 150 --fault-duration 0s --settle-blocks 200 --blocks 3000 --transactions 10000 --keep
```

Medians of the 16 shards over 10 s, in MB, from one run on an overloaded machine, so each restart left a backlog. All
2,239 roots were verified.

| restarts | 0 | 10 | 50 | 100 | 200 | 250 | 300 | 200 blocks later |
|---|---|---|---|---|---|---|---|---|
| live heap | 9.9 | 10.2 | 10.2 | 10.4 | 10.6 | 11.3 | 10.8 | 10.7 |
| resident | 31 | 37 | 42 | 42 | 43 | 47 | 44 | 41 |

There is no leak. The live heap grows by 0.8 MB, which fits the ring of trace events: it fills with blocks, not with
restarts, and ends at 1.5 MB. Resident memory gains 11 MB in the first 50 restarts and then follows the backlog. That
memory is free, and the allocator keeps it; with `MIMALLOC_PURGE_DELAY=0` every level is
[about a quarter lower](one-machine-measurements.md#memory-after-restarts). Nothing was changed. The coordinator went
from 38 to 39 MB and a state node from 209 to 252 MB, but those processes were new.

## A backlog of maximal blocks

**Problem.** Under `outputs-80` a state node peaked at 1.33 GB, above its budget of 80 bytes a key plus 1 GiB, which is
1.29 GB for its 2.7 million keys. The live heap was 590 to 800 MB: 512 MiB of retained versions, and on top of them the
uncommitted blocks. The tables took about 190 MB, and the allocator kept most of the rest.

| option | assessment |
|---|---|
| a lower default of `retained_version_bytes` | costs queries their history also without a backlog |
| a lower `coordinator.pipeline_bytes` | also limits the pipeline of ordinary blocks |
| **uncommitted blocks count against `retained_version_bytes`** | chosen. They take at most half of it, so a query at a recent height still finds its version |

The live heap now peaks at 620 MB. On an idle machine, alternately, with 60 blocks at 100 ms, the mean peak of the four
nodes fell from 1,311, 1,324 and 1,325 MB to 1,127, 1,148 and 1,134 MB.

## A backlog under a small limit

**Problem.** With `storage.memory_bytes` of 224 MiB, a node reached 248 to 317 under a backlog. The leader started up to 112 blocks and 448 MiB, whatever the replicas' memory. Their
buckets also evicted each other from the cache before they were hashed. With 256 MiB, 4 million keys and 150 unpaced blocks of 2,000 on an overloaded machine, one run each:

| `coordinator.pipeline_bytes` | peak memory, MiB | reads a transfer on each replica |
|---|---|---|
| 448 MiB | 218 | 7.1 |
| 2 MB | 198 | 4.9 |

| option | assessment |
|---|---|
| A replica drops the outputs that exceed its memory | The leader retries them, which adds load. |
| The coordinator reads `storage.memory_bytes` | The default depends on the replica's host. |
| **Each replica reports a window in bytes of blocks, and the leader takes the smallest** | Chosen. |

A transfer of 175 bytes takes about 600 as outputs and a staged version, and 1,200 in the cache, so a byte counts as ten. The window does not bound a replica that lags behind the commits.
With it, an independent run of a backlog on 256 MiB peaked at 246. The load that had reached 317 was not repeated.
