# Speed on separate machines

## First question

Why does a preloaded peak block need 55 to 60 ms from its plan to its last output on the production layout, when earlier runs needed 30, and why does its
result take 16 to 22 ms? One machine has no links, and its nodes share cores, so it cannot tell. The smallest cluster with those links is the production layout.

## Second question

What do the summaries, values and templates before the ordering, the prepared keys and the placement by stolen time gain with real links, and what
remains? Does the leader hand over in time when it is busy or its zone is lost?

## Third question

The second set of machines was too noisy to rank the placements. Does a serial executor without a batch pay, and do two batches on each of eight shards?

## Fourth question

What are the final figures of every target load against `71430b70`, and what does each change gain by itself? That takes two production layouts, so that the
runs fit into half an hour, and the 48 disks of 5 billion keys.

## Fifth question

The fourth set had no AVX-512, so signatures limited it. What are those figures on processors with IFMA, for which the goals were set?

## Answers

All runs are preloaded `skewed` peak blocks with late messages unless stated, with CUBIC and every root verified. Times are p50 / p99 in ms; with under 100 blocks, that p99 is the slowest block.
`harnesses/event-log.patch` logs every message and job, and `benchmarks/scale/summarize_events.py` prints their table. `harnesses/switches.patch` switches single changes off. Both apply to `a83484bb`.

**First set,** family 26, 40 blocks a run. The 55 to 60 ms did not repeat: `36d0cf22` needed 31 ms from the plan to the last output, and took 66 / 99. Minutes later, on the same machines, it needed 45 and took 87 / 225.
What varied was the [stolen time](stolen-time.md). I had suspected TCP, since the machines default to BBR: 72 / 116 with it and 66 / 99 without, one run each, which is within that noise. The result
took 4 ms unless the [next preload had begun](result-behind-preload.md). The executor received 6.1 MB in 14 ms, and then computed for 7.

**Second and third sets,** family 25 with IFMA, 60 blocks a run. With summaries, values and templates before the ordering, one pair gave 59 / 75 against 79 / 122 for `71430b70`. Requests had 0.9 MB, and arrived
within 11 ms of the manifest instead of 30. The other runs ranked [placements](stolen-time.md) and [duplicated steps](duplicated-steps.md).

**Fourth set,** family 25 with AVX2, `a83484bb`, 250 blocks a run:

| load | `a83484bb` | `71430b70` |
|---|---|---|
| peak, the first pair, right after the client had signed its blocks; not in the manual's figure | 171 / 353 | 126 / 329 |
| peak, after [the runs that this prompted](templates-on-saturated-shards.md) | 117 / 239, 106 / 306, 101 / 228 | 148 / 416, 133 / 296, 130 / 377 |
| base | 56 / 96, 52 / 91, 55 / 130, 57 / 103 | 58 / 99, 53 / 142, 57 / 160, 51 / 126 |

**Fifth set,** family 25 with IFMA. The client's host stole 0.5 to 1.2 s for each second of work in the first row, and 0.06 to 0.6 in the second, after I had replaced that machine.

| load | the fewest shards | the final placement | `71430b70` |
|---|---|---|---|
| peak, 250 blocks a run | 173 / 544, 92 / 372, 149 / 605, 109 / 354 | | 148 / 442, 141 / 451, 138 / 353, 140 / 399 |
| peak, 100 blocks a run | 127 / 298, 147 / 536, 79 / 302 | 88 / 329, 57 / 173, 61 / 179 | 130 / 212, 135 / 256, 99 / 176 |
| base, 250 blocks a run | 57 / 110, 55 / 116 | | 72 / 141, 52 / 110 |

The first row's worse tail led to the removal of the fewest shards. **The final placement therefore has only 300 blocks with IFMA,** and the runs with faults predate it. Without IFMA, the bound of 150 ms makes both placements the same.
Other single runs of the fewest shards gave 86 / 437, 189 / 588, 204 / 598, 106 / 280 and 64 / 458.

## Each change by itself

The fifth set was too noisy: its first round of switches gave a p50 of 74 to 246 ms with no relation to them, so I ended it. These runs are from one idle machine, which has no links, and whose nodes share 32 cores.

`benchmarks/one_machine.py preloaded`, `2506b36d`, three alternating runs of 20 blocks, in ms:

| build | p50 | slowest |
|---|---|---|
| `71430b70` | 90, 89, 89 | 104, 104, 97 |
| all changes | 72, 67, 74 | 87, 78, 85 |
| without [early summaries and their comparisons](summaries-before-ordering.md) | 79, 80, 81 | 93, 87, 97 |
| without [early values](values-before-ordering.md) | 78, 73, 78 | 87, 83, 93 |
| without [templates](request-templates.md) | 73, 73, 77 | 86, 82, 88 |
| without [prepared keys](prepared-keys.md), rounds of hashing and the faster log | 74, 73, 77 | 83, 80, 85 |
| with a batch for the executor, and without the fewest shards | 69, 72, 71 | 75, 80, 80 |
| without the cores that signatures leave to critical jobs | 70, 69, 70 | 82, 75, 80 |

Only summaries and values show a gain here. Templates save bytes, which cost nothing on loopback, and the replicas' changes cost 2.6 µs a transaction of the shared cores. **On separate machines, neither has alternating runs that show its gain.**
The last two rows have no established gain anywhere, and are the first candidates for removal.
