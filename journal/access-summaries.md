# Shards derive the access sets

## Problem

The starting design had the coordinator derive every transaction's keys, plan, and only then send work
to the shards. A transfer has about four keys, each a BLAKE3 hash. At 110 ns a hash that is 9 ms a block
on one core, or under 1 ms batched, plus parsing and 0.8 ms of interning. All of it would come before
the first signature is verified, and none of it would scale with the shard count.

## Options

| option | result |
|---|---|
| The coordinator derives keys, and assigns transactions by sender or by component. | Not built. It needs the block's bytes, so the coordinator's network link stays a limit even when shards already hold the batches. |
| The coordinator cuts contiguous slices without parsing. Shards return summaries of key fingerprints, and the plan arrives while they verify. | Built. Summaries take 340 KB for a block of 3.5 MB, and planning takes 0.6 to 1.7 ms ([planner](planner-strategy.md)). The coordinator uses about 1 µs of CPU a transaction, network included. |

## Choice

Summaries. The coordinator does not depend on the `Runtime`, and a block of preloaded batches follows
the same path as a whole one.

It costs one more round trip between shards and coordinator. That was expected to hide behind
verification, which was estimated at 5 to 7 µs a signature. With AVX-512 IFMA a signature takes 1.7 µs,
so on such machines the round trip is on the critical path.
