# The baseline

The baseline is commit `a65c9d4`, the first that took signed blocks through a coordinator, 16
shards and 4 partitions, each a process with TLS and fsync, and produced the reference's roots.

These are single runs of `kiroa bench` with 20,000 transactions a block, every root verified. The
32-core machine was shared with builds and other benchmarks, so they show that the job works and are
**not** figures to compare against. A comparison must run that commit and the candidate alternately on an
idle machine.

| arguments | load average | p50 | p99 | maximum | over 300 ms |
|---|---|---|---|---|---|
| `--accounts 50000000 --blocks 150 --interval 300ms` | 123 | 57 ms | 190 ms | 248 ms | 0 |
| the same with `--workload skewed` | 27 | 51 ms | 185 ms | 274 ms | 0 |
| `--accounts 50000000 --blocks 150`: 1.0 million transactions/s | 30 | 122 ms | 690 ms | 751 ms | 14 |
| `--workload skewed --blocks 80 --interval 300ms`, 0.5 ms latency, 1% of messages 2 s late | 95 | 76 ms | 163 ms | 163 ms | 0 |

In the first run the state nodes held 75 bytes a key, and a transaction cost 1.1 µs of CPU on the
coordinator, 6.5 µs on the shards and 8.8 µs on the state nodes. No run spanned a checkpoint.
