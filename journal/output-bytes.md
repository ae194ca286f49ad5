# Fewer bytes of output

## Problem

Besides the block itself, a `skewed` block of 20,000 transactions moved 5.86 MB between 16 shards and
4 partitions of 3 replicas; the goal is 5 MB. A temporary count of each message's payload gave:

| message, MB for each block | `skewed` | `uniform` |
|---|---|---|
| output, to three replicas | 3.36 | 7.37 |
| read request | 1.33 | 1.96 |
| dependency | 0.45 | 0.03 |
| summary | 0.34 | 0.34 |
| read reply | 0.21 | 0.25 |

An update took 41 bytes, of which 32 were its key. Of a `skewed` block's 26,800 updates, 19,000 set a key.

## Options

| option | gain on `skewed` | cost |
|---|---|---|
| **counters and credits without leading zeros** | 0.45 MB, from the count above | a pass on each side |
| **an index for a key that the replica was asked to read** | 0.55 MB, the rest of the measured gain | only one replica of three holds the list; a hash table on the shard |
| the same for read replies | 0.09 MB, from the count | not built: the trie writes that format directly |
| sorted keys with shared prefixes | about 0.1 MB, estimated | not built: a sort on the critical path |
| a key prefix that every replica resolves in its state | up to 1.4 MB, estimated | not built: senders can grind two keys with one short prefix, so it needs a fallback round |
| output for two replicas, and a log record for the third | about 0.9 MB, estimated | not built: a slow replica would be on the critical path |

An indexed output names the digest of its key list. A replica that restarted after the read cannot unpack
it, and reports the slice as missing, as it does for any output that it lost in the restart.

## Measurements

`kiroa bench --workload W --blocks 40 --interval 300ms --shards 16 --partitions 4 --replicas 3`, row
`message bytes` divided by 40, three alternating runs each, every root verified. That row counts 256 bytes
for each message besides its payload.

| workload | before, MB | after, MB | shards' cores before; after | state nodes' cores before; after |
|---|---|---|---|---|
| `skewed` | 5.87, 5.87, 5.86 | 4.88, 4.84, 4.87 | 0.89, 1.03, 0.93; 0.96, 1.02, 0.99 | 0.87, 0.98, 0.92; 0.94, 0.97, 0.92 |
| `uniform` | 10.13, 10.21, 10.12 | 7.90, 7.95, 7.87 | 0.83, 0.96, 0.83; 0.94, 0.98, 0.81 | 1.35, 1.53, 1.35; 1.43, 1.46, 1.32 |

The bytes do not depend on the machine. The cores do: these runs used the optimized `dev` profile on a
32-core machine with a load average above 90. They suggest about 4% more CPU on the shards, which is within
the spread between runs. The effect on latency was not measured.

## The time of packing

With preloaded batches every replica gets indexes, and packing and unpacking lie between the serial executor's reply and
staging. Both hashed the whole key list again, the replica in its state machine. These are the best of 30 passes over 64
lists of 12,000 keys with 6,000 updates each, in a release build on a loaded EPYC. A peak block has 4 such lists for each
slice, and 16 for each replica.

| change, each on top of the previous | pack, µs a list | unpack, µs a list |
|---|---|---|
| before | 387 | 142 |
| a key list keeps its digest | 295 | 50 |
| a table of two-byte slots, hashed by the key's prefix, for the general hash map | 116 | 50 |

The digest is saved only for lists that were sent ahead; that of a read request is still computed once on each side. The
effect on a block's latency was not measured by itself. Passing each update's index from the slice would need no table, but
those indexes are wrong for a list with placeholders, and slices of a component plan have none.
