# The latency of whole blocks with late messages

## Questions for separate machines

One machine has no links and shares its cores. In the production layout with late messages: which steps make the p50 and the p99 at
base, sustained and peak load, which threads and functions use the CPU at base load, and what do the number of slices, the
upload window and TCP's congestion control change?

Later questions: what do capacities give with IFMA, do more or fewer upload rounds or a larger window help, and what is the unpaced rate now?

## Method

A temporary patch logged every frame, job, stage and upload on each machine, and a script aligned the clocks by the fastest frames.
`perf` sampled a client, a coordinator, two shards and two replicas. Runs have 30 to 100 `skewed` blocks over 50 million keys, with 1% of
messages 2 s late and every root verified. The pool gives machines with and without AVX-512 IFMA, so compare only within one set.

## Where the time went at `646e9e2`

Machines with IFMA; a hop took at least 0.8 ms, 1.1 to 1.8 in the median, and 2.5 to 3 at p90. Medians over the blocks, in ms:

| step | base: median shard | last shard | peak: last shard |
|---|---|---|---|
| first upload leaves | 1.3 | | 6.8 |
| run stored and assigned | 7.5 | 11.9 | 80 |
| planned | 15.6 | | 90 |
| prefetched; verified | 12.2; 11.5 | 21.1; 19.2 | 93; 111 |
| serial executor done | 25.6 | | 148 |
| outputs sent | 28.0 | 30.2 | 154 |
| collected; logged, on the median and last replica | 32.4; 34.7 | 35.1; 37.4 | 172; 196 |
| result | 40.3 | | 202 |

At base load the median shard was ready for the serial executor at 17 ms, and the last at 24. That gap, and most of the tail, came from one
slow machine, which led to [capacities](shard-capacities.md). A late message costs a round trip if it is large and nothing if it is small.
A late upload costs 6 to 10 ms.

I/O threads took about 13 of 27 µs a transaction, for 3,041 frames a block, of which a third were [heartbeat rounds](wakeups.md).
Their profile is flat, and a wakeup costs about 0.1 ms. The tunnel between the machines uses as much again, which is not counted.

## Rooflines

Sixteen plain TCP connections from the client carried 37.6 MB in 49 to 84 ms, with a median of 62: about 5 Gbit/s. LZ4 leaves 128 bytes
of a transaction, of which 64 are the signature.

| ms, calculated | base | sustained | peak |
|---|---|---|---|
| upload, at 5 Gbit/s | 4 | 12 | 62 |
| eight hops of 1.4 ms: upload, summary, program, request, reply, output, status, result | 11 | 11 | 11 |
| first hash and compression; access sets; planner; independent transactions; executor; packing | 5 | 9 | 25 |
| staging, and hashing beside the log | 3 | 6 | 20 |
| sum, if no shard trails and no message is late | 23 | 38 | 118 |
| goal, p50 | 30 | 50 | 150 |

Signatures, hashing and the other computation take about 11.5 µs a transaction at base load with IFMA, and about 25 with AVX2.

## Tried or considered

| option | result |
|---|---|
| BBR, the machines' default, in place of CUBIC | p50 44 against 39 and 40 ms at base load, and 216 against 201 at peak. All other runs use CUBIC. |
| An upload window of 6 MiB in place of 16 | The upload ended at 121 ms instead of 78. One connection carries under 1 Gbit/s, and a slot also waits for compression and the acknowledgement. |
| Hashing the later runs during the first uploads (adopted) | The link starts about 3 ms earlier, calculated. Its gain is not measured. |
| A codec that knows the fields of a transaction | Not built. From the distinct keys of a run, about 112 bytes in place of 128: 7 ms at peak and 0.5 at base load, for a format that depends on the runtime. |
| Uploading before hashing at base load | Not repeated. Hashing takes 0.6 ms, and an earlier trial delayed the manifest. |
| Smaller runs in the last round | Not built. A shard verifies a run in 12 to 16 ms and gets one every 15, so the runs could shrink by only a fifth. |

## One machine against `3e42cad`

[The manual](../docs/performance.md#one-machine) has the runs. Both goals for whole blocks are missed, because the 32 cores have no IFMA:

- A large block takes 22 µs a transaction, or 206 ms of all 32 cores. The goal is 0.7 of 349, or 244 ms, and the median is 289. The other 83 ms
  are the hashing before the first run and the steps after the last signature, which leave most cores idle.
- At base load, late messages already cost little: the p99 is 1.2 times the p50 in both builds. The goal is 0.6 of 61, or 37 ms. Signatures
  alone end at 29 ms, and five hops of 1.5 ms, the executor and hashing follow them. Only a faster AVX2 verifier could meet it.

Capacities change nothing there, since the shards share their cores. With the later runs hashed during the uploads, a large block's manifest
arrives after 16 ms instead of 10, which is long before its signatures are verified.

## The final runs, and why they miss

`894f2ae5` had a p50 / p99 of 56 / 124 ms at base load, 110 / 221 sustained and 312 / 708 at peak load. These are worse than those of `646e9e2`, but on other machines. I first suspected a
regression. `/proc/stat` then showed that the hosts were busy: over the runs, the client's cores had waited 186 s for 427 s of work, the active
coordinator's 230 for 139, and one replica's 356 for 196. Steps that no change touched were also slower; the last of a sustained block's runs
arrived after 29 ms instead of 19.

A control on those machines, alternating, with 50 base blocks a run. "Before" is a development build with the disk engine and the faster serial executor,
but without capacities, two-frame rounds and the last changes to the failure detector, so the gain is that of all of them.

| | p50, ms | slowest block, ms | CPU, µs a transaction | messages a block |
|---|---|---|---|---|
| before | 111, 91, 84 | 272, 338, 202 | 37.4, 36.1, 36.6 | 889, 961, 908 |
| `894f2ae5` | 45, 44, 78 | 83, 76, 130 | 25.6, 23.6, 25.9 | 749, 691, 705 |

So the busy hosts explain the rows, and the changes help most on such hosts. Whether quiet machines meet 30 / 50 ms or 18 µs is open. Read the
stolen time before a long run. The rows have 150 to 500 blocks instead of 1,000.

The unpaced run did not start. The feeders had no part in the earlier runs of the same script, so they waited at its barrier until their timeout. The row
with 64 shards, and other upload windows and round counts, were not run.
