# Pacing of checkpoints

## Problem

A partition of 12.5 million keys has a checkpoint of 512 MB, written in steps of about 2 MB. The log
grows by 170 kB a block: 0.6 MB/s at the 300 ms cadence and 17 MB/s at 100 blocks/s. Steps share the
disk with the log's fsync, and the log is truncated only when a checkpoint completes.

## Options

1. **Idle steps only:** one step every 100 ms while no final block is in progress.
2. **Idle steps, and 2 checkpoint bytes for each byte of log growth.**
3. **Unpaced:** steps back to back.

`cargo bench -p kiroa-state-service -- --replicas 1 --interval-ms 10 --blocks 2000
--checkpoint-log-mib 16 --checkpoint-ratio R`, with R = 0, 2 and 1000000, run alternately. The low
threshold keeps a checkpoint due for nearly the whole run (335 MiB of log). Other builds were using
the 32-core machine, increasingly so in rounds 2 and 3.

| option | round | commit p50 | p99 | max | checkpoints |
|---|---|---|---|---|---|
| 1 | 1 | 8.5 ms | 15.6 ms | 20.7 ms | 1 |
| 2 | 1 | 8.4 ms | 12.0 ms | 16.4 ms | 1 |
| 3 | 1 | 9.0 ms | 13.6 ms | 16.6 ms | 18 |
| 1 | 2 | 94 ms | 769 ms | 775 ms | 0 |
| 2 | 2 | 8.9 ms | 79 ms | 101 ms | 1 |
| 3 | 2 | 9.6 ms | 61 ms | 71 ms | 17 |
| 1 | 3 | 8.7 ms | 160 ms | 172 ms | 1 |
| 2 | 3 | 177 ms | 4.8 s | 4.9 s | 1 |
| 3 | 3 | 2.0 s | 2.7 s | 2.7 s | 13 |

The tails follow the machine's other load, not the option, so they rank nothing. Two things do show:

- Option 1 completed no checkpoint in the round in which the replica was saturated. It cannot bound
  the log. Option 2 completed one in every round, the saturated one included.
- Option 3 cost only about 0.6 ms at the median, less than expected: this disk took over 400 MB/s,
  and storage syncs a step every 512 KiB. It has no such margin on a disk that sustains 100 MB/s.

## Choice

Option 2. With the default threshold a checkpoint is due after as much log as its own size, and then
completes within half that much again, whatever the block rate; it needs twice the log's bandwidth
while it runs. At the 300 ms cadence the idle steps (up to 20 MB/s) stay ahead of that ratio, so
steps start only between blocks. `checkpoint_bytes_per_log_byte` selects the other two options.

## In the cluster

`kiroa bench --accounts 50000000 --blocks 2000`, unpaced, every root verified, one run each at a load
average above 250 from other work. A partition logs about 120 kB a block, so 2,000 blocks are half of
one default interval between checkpoints.

| `checkpoint_log_percent` | minimum log | ratio | checkpoints | million transactions/s | staged to logged, p50 and p99 |
|---|---|---|---|---|---|
| 10 | 64 MiB | 10 | 1 | 1.72 | 3.4, 10.9 ms |
| 0 | 1 MiB | 6 | 2 | 1.78 | 2.9, 9.8 ms |

The second row writes checkpoints all the time, at three times the default pace. Runs of 200 blocks
without a checkpoint had a p99 of 7 to 14 ms from staged to logged, so checkpoints do not stand out from
this machine's noise. With 20 percent and the default ratio, no checkpoint completed in 2,000 blocks.
