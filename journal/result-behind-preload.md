# The result that waited behind the next block's preload

## Problem

In the production layout, a preloaded peak block's result reached the client 3 to 5 ms after the commit if that came within 90 ms, and up to
34 ms after it otherwise. `kiroa bench` starts the next preload at 100 ms if the block has not committed, so the slowest blocks paid most.

## Cause

`preload_block` compressed 16 batches of 3.3 MB in tokio tasks. Each takes about 7 ms without yielding, so all 8 worker threads computed for 14 ms,
and then encrypted. Tokio polls its sockets only when a worker is idle or has run 61 tasks. Nothing read the result meanwhile.
One machine never showed it, because shards on loopback get no compression. `benchmarks/client_link.py` now gives the client its own network
namespace, cores and a link of 5 Gbit/s.

## Change

- Batches are compressed and hashed on blocking threads, on at most half of the cores. Four cores compress faster than 5 Gbit/s carry.
- The batches now leave in several groups, so a call counts as late by its own latency, and from the departure of the last one.
- The runs of a whole block use blocking threads too, on all cores, but only while a lower height has no result. For a lone base block that
  hand-over delayed the first byte by 0.15 to 0.3 ms.
- A result's receipts are one LZ4 block if the caller asks for that, as the Rust client does. The Python client has no LZ4, and gRPC's own gzip was not tried.

## Results

From the commit to the result in the production layout, in ms. The second row is from slower machines, and has other changes on the nodes.

| client | commit within 90 ms: median / slowest | commit after 100 to 150 ms: blocks, median / slowest |
|---|---|---|
| `36d0cf22` | 3.9 / 5.1 | 10, 7 / 34 |
| with blocking threads | 3.3 / 7.8 | 23, 6 / 16 |

These runs did not alternate. A late block's result still takes longer; those blocks also met the busiest hosts, and the two causes were not separated. The usual time is a hop and the receipts: a base block took 2.3 ms. `skewed` receipts shrink to a fifth, in 2.2 µs for each kB. That is 0.7 ms of compression
for 240 kB less on the link, so the calculated gain is only 0.5 ms at 5 Gbit/s, and more on a slower link. It was not measured by itself.

With `client_link.py` on an overloaded machine, three alternating pairs at an interval of 180 ms had a p90 of 5.9, 10.6 and 7.9 ms before, and 2.0, 10.8 and 2.5 after.

## Even uploads

`--preload-spread D` sends batch i of n at i × D / n after the previous block's scheduled time. With 300 ms, the last of 16 batches leaves 19 ms before its block, which is less than
its upload and signatures take. With 240 ms it leaves 75 ms before, about one round of consensus. The benchmark waits for the last acknowledgement, and that counts as latency.
At 240 ms the production layout took 61 / 167 ms (p50 / slowest of 60) against 58 / 75; [late signatures](signatures-beside-blocks.md) made that tail.

## Open

- A late `PreloadBatch` is repeated after about 35 ms. If it is one of a block's last, it arrives after the scheduled time.
- The benchmark has each `Block` before it preloads the batches, so the block retains their digests. A Rust program that builds its `Block` only after the ordering copies and
  hashes 52 MB then. One that submits references through gRPC does not.
