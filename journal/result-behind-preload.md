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
