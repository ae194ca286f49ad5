# Delayed acknowledgements on busy links

## Problem

At peak throughput the I/O threads used 60 of a block's 335 ms of CPU time, and critical threads another
8 ms in `writev`. Cipher and copies were about a tenth of that. The rest followed the number of frames:
the interrupt that wakes a thread, the context switch, and cold caches. The counters showed 713 frames
for the 353 messages of a block, so half were separate acknowledgements and probes.

Runs are unpaced blocks of 20,000 over 50 million accounts, alternating, on a shared 32-core machine.

## Options

| variant | million transactions/s | nodes' CPU µs a transaction | frames a block |
|---|---|---|---|
| immediate acknowledgements | 1.84, 1.81 | 11.8, 12.4 | 713 |
| no separate acknowledgement and no probe: an unsafe upper bound | 1.94, 2.17 | 11.0, 10.9 | |
| immediate, later code on a busier machine | 1.57, 1.56, 1.46 | 12.3, 11.0, 11.7 | |
| delayed on busy links (chosen) | 1.61, 1.62, 1.67 | 10.7, 10.8, 10.9 | 447 |

At a 40 ms cadence the upper bound saved as much CPU time but no latency (22.4 and 21.1 against 22.8 and
20.5 ms). A delay also postpones the probe that finds a late message, and tail latency matters most.
Hence the sender permits the delay frame by frame, only on a link that has been busy for 150 ms and has
resent nothing for 30 s. A link at the 300 ms cadence never qualifies. Under sustained load, the first
late message on a link, and the detection of a dead peer, cost 15 ms more.

A delayed acknowledgement can only lower the round-trip estimate; probes are always answered at once.

Setting `link.acknowledgement_delay=1us` is not the same as the old behavior: the acknowledgement then
goes through the timer, and the run sent 762 frames a block.
