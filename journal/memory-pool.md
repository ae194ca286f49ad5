# One pool for a state node's transient memory

**Problem.** `storage.memory_bytes` was divided on paper. Only the store, the retained versions and the leader's window followed it. Contributions, collected outputs,
staged versions and each client's responses had 1 GiB each, fetched records 64 MiB and the feed's cache 128 MiB, at any setting. Plain lag took a replica to 1,405 MiB of 224.

**Design.** `MemoryPool` is one account for a replica and its API: the buffers' eighth, and the half of the versions' eighth that retained versions yield. A consumer holds a
`Reservation`, which returns its bytes when it is dropped.

| consumer | without room | granted above the capacity |
|---|---|---|
| contributions | dropped; the leader or a peer supplies them again | the lowest attempt |
| collected outputs | committed ones are dropped, and fetched from a peer. They yield to all others | the next one, and those in the leader's window |
| staged versions | staging waits for a commit | one child of the watermark, and an epoch's `start` |
| keys to open ahead | dropped; staging reads their buckets | a quarter of the pool |
| the fence's early messages, which first had 256 MiB at any setting | above a quarter of the pool, those of the highest blocks are dropped | those of the lowest block |
| fetched records | no further request | a quarter of the pool, and one replay of half of that |
| the store above its limit | staging waits for merges | one block's changes and pinned buckets |
| feed responses and fragments | `busy` | one block |

Each exception is what the next commit needs, so no consumer waits for memory that only its own progress would free. Work whose size depends on the keys runs in pieces instead:
[merges](f121-page-out-of-one-stripe.md) and [the start](k20-start-with-lower-limit.md).

| option | assessment |
|---|---|
| scale each constant with the setting | their sum must fit, so each would be too small for a healthy burst |
| a limit in the allocator | the failing allocation is rarely the one that can wait, and the simulator could not count it |
| a larger share for buffers above 8 GiB | lowers the store's limit, so an index that fits today could be refused |
| **one pool, with the division unchanged** | chosen |

**Cost.** The leader's window is at most twice the pool. That lowers it only above 13 GiB, to 256 MiB of blocks for each partition.

**Not in the pool.** The queues of links and of reads, snapshot pieces, and [the log's index](n-retained-blocks-exceed-memory-limit.md) keep their own bounds.
