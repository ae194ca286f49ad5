# Running the critical steps twice

## Problem

A block waits several times for its slowest shard, and in the slowest peak blocks one shard was 40 to 100 ms late. A backup starts only after twice the usual time and a poll,
and a preloaded batch must then be uploaded and verified again, so it cannot help with such a delay. Most cores are idle, so a second copy from the start looked free.

## Designs

[The patch](rejected/duplicated-steps.patch) has all three, each behind a value of `KIROA_EXPERIMENT`.

| design | change |
|---|---|
| `slices` | The client preloads each batch to two shards, and both run its slice from the start. Receivers take the first copy. |
| `executor` | The serial executor has a backup from the start. |
| `early` | A block is polled at 1.25 times its usual time instead of twice that, and a poll lasts 8 ms instead of 20. |

## Results

The production layout with late messages, on very busy hosts; 60 preloaded peak blocks a run. A cell has p50 / p90 / slowest in ms, and in brackets the time that the
client's host stole for each unit of its work. That figure set the tail in every design, so compare runs with similar ones.

| design | run 1 | run 2 | run 3 | cost |
|---|---|---|---|---|
| unchanged | 59 / 117 / 358 [0.6] | 96 / 282 / 419 [1.1] | 53 / 107 / 481 [0.6] | 82 MB a block; 6.3 µs of the shards' CPU time a transaction; 0 to 2 backups |
| `slices` | 158 / 324 / 449 [0.5] | 171 / 310 / 409 [0.7] | 199 / 307 / 486 [0.5] | 178 MB; 13.3 µs |
| `executor` | 84 / 162 / 303 [0.8] | 97 / 187 / 458 [1.0] | 74 / 87 / 259 [0.15] | 107 MB |
| `early` | 93 / 190 / 505 [1.0] | 50 / 56 / 92 [0.16] | 110 / 217 / 529 [0.8] | 3 to 15 backups |

On one machine with 32 cores, `benchmarks/zone_faults.sh OUTPUT stalls` paused one random shard after another for 40 to 100 ms. These are the median and the slowest of about 24 blocks
in three alternating runs. The machine was near its limit, and its latency without a fault drifted between 75 and over 200 ms, most of all in the first run.

| design | run 1 | run 2 | run 3 |
|---|---|---|---|
| unchanged | 301 / 446 | 211 / 295 | 215 / 316 |
| `slices` | a growing backlog | a growing backlog | a growing backlog |
| `executor` | 253 / 340 | 130 / 267 | 136 / 234 |
| `early` | 241 / 380 | 137 / 356 | 131 / 300 |

## Decision

All three are rejected.

- **`slices` triples the median.** The wrong guess was that idle cores make a copy free. The cores are idle on average, but not while a block runs, and bytes cost about 2 ms a MB.
  Every copy passes the links that already limit a block: the client's, the serial executor's and the replicas'.
- **`executor` costs about 20 ms** on the quietest hosts (74 against 50 to 59), because every shard sends its request twice. It does not help with a late slice.
- **`early` is nearly free on quiet hosts, and did not shorten the slowest blocks** on either setup. Its backup still needs an upload and a verification, which take as long as the delay.
  The lower medians of `early` and `executor` on one machine did not appear on separate ones, and that machine's drift is as large.

Placing work away from hosts that steal time avoids the delay instead of repeating the work.
