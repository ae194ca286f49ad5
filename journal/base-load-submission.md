# What the submission of a base block can still gain

## Where the time goes

A trace of `36d0cf22` in the production layout, with a p50 of 35 ms, and of the client alone on 6 cores with `benchmarks/client_link.py`. In ms after the scheduled time:

| runs hashed, manifest sent | first run compressed | first byte | first / median / last run stored | last summary at the leader | last program; values; signatures | committed | result |
|---|---|---|---|---|---|---|---|
| 0.9 | 1.8 | 2.1 | 4.0 / 5.1 / 8.1 | 13.4 | 16.9; 15.8; 17.6 | 32.6 | 35 |

The 2.5 MB need 4 ms on the client's link, and one hop follows. So the last run is stored within 3 ms of the limit, and the assignment precedes it.

## Options

| option | result |
|---|---|
| Start the uploads before the hashes, with the first two runs uncompressed. | Not built. The link would start 1.5 ms earlier and end 1.2 ms earlier, calculated. An upload is tracked by its digest, and a slow link would carry 10% more. |
| Compress on blocking threads. | The first byte left 0.15 to 0.3 ms later, so a lone block does not use them. |
| Faster signatures. | They end after the program and the values in half of the blocks. Scaling their times in the trace, 30% less ends that step 1.7 ms earlier, and any further speed 0.1 ms. |
| More shards, by counting 70% of each capacity. | Not adopted. It would give those 30%, but adds messages and the slower machines, and [16 slices were no faster than 8](shard-capacities.md). |
| Jobs of 320 signatures in place of 640. | No gain in three pairs on a host with stolen time: 74, 93 and 55 ms against 63, 81 and 52. |
| Verify and read while a run arrives. | Not built. A run takes 0.5 ms of the link. |

## What stands in the way

After the last run is stored, 27 ms remain: seven hops, each for the last of about ten machines, and the work between them. The client's part is at most 3 ms of the 5 to 13 by which the p50 misses 30 ms.
