# Pipeline depth

## Problem

Upload, verification and planning of a block do not depend on its parent, but its reads wait until the
parent is staged. More blocks in flight fill the cores until that chain (reads, execution, staging) is
the limit. Beyond that they only wait. The client's `--max-pending` and `coordinator.pipeline_depth`
both bound the depth. Neither matters at the 300 ms cadence, where one block is in flight.

## Measurements

Unpaced `kiroa bench --max-pending N`, alternating, on a 32-core machine whose cores were 73 to 100% busy
with unrelated work. Each cell has one value for each run.

| blocks | depth | million transactions/s | latency p50, ms |
|---|---|---|---|
| 20,000 over 5 million accounts | 1 | 0.81, 0.80, 0.74 | 24, 25, 27 |
| | 2 | 1.40, 1.10, 1.05 | 27, 35, 36 |
| | 3 | 1.51, 1.47, 1.19 | 37, 39, 48 |
| | 4 | 1.74, 1.42, 1.48 | 43, 51, 51 |
| | 8 | 1.51, 1.22, 1.25 | 94, 115, 115 |
| 20,000 over 50 million accounts | 4 | 1.46, 1.34 | 53, 58 |
| | 8 | 1.42, 1.39 | 109, 108 |
| the first with 0.5 ms latency and 1% of messages 2 s late | 4 | 0.81, 0.71, 0.80 | 92, 107, 96 |
| | 8 | 0.71, 0.72, 0.70 | 193, 202, 199 |
| 1 transaction; the last run's blocks a second | 4 | 491 | 7.1, 7.4, 7.7 |
| | 8 | 782 | 8.2, 10.5, 9.2 |

I expected a deeper pipeline to hide late messages. It does not: a late read or output delays the chain
itself.

## Choice

For large blocks, 4 gives at least the throughput of 8 at half the latency. For small blocks, which share
an fsync, 8 is 1.6 times as fast. The default stays 8, because a backlog's blocks wait either way, in
the client or in the cluster. Use `--max-pending 4` to measure large blocks at peak throughput.
