# Hedging: delay against wasted traffic

## Problem

A block needs about 350 messages, so with 1% of them 2 s late almost every block has a late one. The
link layer sends a small probe when an acknowledgement is overdue, and resends a message only when a
later frame is acknowledged first. The first reports showed probes adding 19 to 31% to the messages of
a healthy cluster, which looked wasteful.

All runs: `kiroa bench --accounts 50000000 --inject-latency 500us`, 16 shards, 20,000 uniform
transactions a block, every root verified, at raised priority on a 32-core machine whose load average
was 60 to 140 from other work. With 100 to 200 blocks a run, p99 is one of the worst two blocks, so p50
and p90 are the figures to compare.

## The probe delay

The first probe follows after `link.probe_delay` + 1.5 round trips. One run each, at a 100 ms interval;
"late" is 1% of frames 2 s late.

| delay | healthy: probes | late: probes | late: p50 | p90 | p99 |
|---|---|---|---|---|---|
| 0.25 ms | 14.6% | 14.6% | 38.0 | 46.7 | 59.5 |
| 1 ms | 7.4% | 8.6% | 38.5 | 47.3 | 59.4 |
| 4 ms | 1.0% | 2.6% | 43.8 | 52.4 | 67.8 |
| 16 ms | 0.0% | 1.9% | 57.5 | 77.3 | 94.0 |

The two candidates again on a later, faster commit, alternately, three runs each at a 60 ms interval:

| delay | traffic | probes, % | bytes resent, % | p50, ms | p99, ms | CPU, µs a transaction |
|---|---|---|---|---|---|---|
| 1 ms | healthy | 4.0, 2.9, 3.1 | 0.00 | 26.4, 26.2, 26.7 | 38.4, 32.9, 40.9 | 13.3, 13.7, 13.3 |
| 4 ms | healthy | 0.4, 0.2, 0.2 | 0.00 | 27.2, 26.3, 26.1 | 35.7, 44.1, 47.7 | 13.5, 13.5, 13.2 |
| 1 ms | late | 6.4, 5.2, 5.1 | 2.0 | 33.2, 30.5, 30.3 | 46.8, 41.1, 41.6 | 13.4, 13.6, 13.7 |
| 4 ms | late | 1.8, 2.0, 1.9 | 1.9 to 2.1 | 34.8, 37.2, 33.3 | 49.1, 54.8, 48.5 | 13.9, 13.6, 13.4 |

- **The guess that probes are worth saving was wrong.** A probe carries no message, healthy runs resend
  no bytes, and removing nine tenths of the probes changes CPU time by less than the noise.
- Their share follows how long receivers wait for a core: 3% above, and 12 to 28% in runs at normal
  priority beside other clusters.
- Resends are twice the injected share, because a late acknowledgement also causes one.
- 4 ms costs about 4 ms at p50 and 8 ms at p99 under late messages; 0.25 ms gains nothing measurable.

The default stays 1 ms.

## Stalled connections

One random connection stalled for 2 s every 10 s hits 60 connections in 2,000 blocks. Up to half are in
use, so the cost of a stall reaches p99. To see many stalls in a short run, these use
`--inject-stall 200ms --inject-stall-interval 200ms`, with 200 blocks at 100 ms.

Timelines showed a stalled coordinator-to-shard connection costing 46 ms for the assignment and 48 ms
more for the summary: each direction found the stall by itself, and the switch waited for the next
backed-off probe after its timeout. Single runs:

| variant | p50 | p90 | p99 | retried attempts |
|---|---|---|---|---|
| switch after 15 ms + 6 round trips | 33.2 | 67.9 | 119.1 | 2 |
| only the constant lowered to 4 ms | 27.7 | 66.5 | 84.4 | 0 |
| 4 ms + 4 round trips, a probe exactly at that time, and the peer follows a probe's connection | 20.3 | 33.5 | 49.6 | 0 |
| the same with 1 ms | 29.5 | 37.4 | 54.2 | 0 |

The last two rows also include slice forwarding, which lowered p50, so compare p90 with p50: 35, 39, 13
and 8 ms. The three parts of the third row were not measured apart. A stalled assignment now costs about
22 ms, of which 9 ms is the allowance for its size, and the answer costs nothing.

A shorter timeout could resend large messages to a peer that is merely busy. At full throughput, 4 ms
caused 23 needless switches in 200 blocks and 1 ms caused 45; resent bytes stayed at 0.00% for both. The
default is 4 ms, which leaves slack for a congested network, where this was not measured.

Considered and not built: probing both connections at once. It doubles the probes, and with the same
allowance for size it would switch at about the same time.
