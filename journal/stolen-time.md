# Placing work by the time that hosts steal

## Problem

In [traces of the production layout](speed-on-separate-machines.md), nearly every slow block waited for a machine whose host had stolen 0.6 to 3 s for each second of its work.
About five of 31 machines were such at any time, and they changed within minutes. [Capacities](shard-capacities.md) leave out a slow shard, but had three gaps:

1. A shard without work has no samples, so its estimate drifted to the median, and it got a slice about every 50 blocks. That alone sets a p99.
2. A host stalls its guest for tens of milliseconds at a time. The mean time of many verification jobs hardly shows that, but a block's few serial steps do.
3. A shard took a second batch only within 16 capacities, and a capacity is two round trips of verification. With a round trip of 2 ms on EPYC family 25, two peak batches
   exceeded that, so no shard was left out. One whose slice jobs took 2.5 times the median time was then last in three of the five slowest blocks.

The serial executor was also chosen as the fastest shard, so it got two batches, whose jobs shared its two cores with the requests of all other slices.

## Options

| option | verdict |
|---|---|
| Lower thresholds in the failure detector | Not chosen: a suspicion also moves running work. |
| The round trips of heartbeats | Not built. They include late messages and the shard's own load, so work would oscillate. |
| Add the time of a slice's jobs to its sample | Not built. In two traces, the time of verification already ranked the shards nearly as those jobs did. |
| Run each step twice | [Built and rejected](duplicated-steps.md). |
| The stolen time of `/proc/stat` (chosen) | An idle guest has it too, since it wakes for every heartbeat. It is 0 on dedicated cores, and equal for the shards of one machine, where nothing changes. |

An idle guest's ratio is higher than that of a busy one on the same host, which keeps the current choice unless it is clearly worse. The bound on a shard's batches is now 150 ms
of verification, which the leader publishes. The executor's capacity is halved, which needs no change in a client.

## Results

Preloaded peak blocks with late messages, 60 a run, alternating on two sets of family 25 with very busy hosts; every root is verified. Each row adds to the previous one.
A cell has p50 / p90 / slowest in ms. In the runs marked †, the host stole over 0.4 s for each second of the *client's* work, which delays the uploads whatever the placement.

| placement | first set | second set |
|---|---|---|
| by speed alone, with the bound of 150 ms | 61 / 277 / 459†, 147 / 364 / 541† | 70 / 116 / 223, 69 / 191 / 442† |
| and by stolen time | 56 / 66 / 90, 64 / 236 / 461† | 57 / 76 / 289, 60 / 69 / 114, 59 / 73 / 95, 69 / 81 / 162 |
| and no batch for the executor | 74 / 131 / 386†, 63 / 81 / 183 | 57 / 93 / 155†, 58 / 74 / 318 |
| and the fewest shards | 78 / 131 / 192†, 79 / 123 / 193† | 69 / 288 / 456, 60 / 69 / 95, 55 / 73 / 95, 51 / 58 / 97 |

The noise exceeds most differences. After the first set I nearly dropped the last two rows, before I saw that their runs had the busiest client. The steps are better evidence:
in one traced pair, the executor replied 10.5 ms after its last request without a batch and 13.2 with one, and outputs had 5.4 MB instead of 6.5.

**The last row was a mistake, and is removed** (`rejected/fewest-batch-shards.patch`). Over 1,000 blocks with a busy client, it gave 127 / 496 ms against 142 / 399 for `71430b70`. Alternating runs of 100 blocks then gave
127 / 298, 147 / 536 and 79 / 302 with it, and 88 / 329, 57 / 173 and 61 / 179 without. My explanation: when every host has two batches, a late upload leaves twice the signatures, and no host is free to help.

At base load on the first set, stolen time and the halved capacity together gave 43 / 54 / 64 and 45 / 58 / 86, against 50 / 64 / 119 and 74 / 98 / 132.

**Cost.** A shard sends two messages a second. A shard with two batches verifies for twice as long, so a batch that arrives late delays its block more.
A whole block that needs every shard loses half of one.
