# Streaming requests through the serial executor

## Problem

On separate machines, a preloaded `skewed` block of 300,000 transactions took 68 ms from its plan to its last output, and 25 ms
more until the replicas had all outputs. The executor waited for every request, and every slice for the whole block.

Replaying the 16 recorded requests of such a block showed that the executor's processor is not the limit:

| part | size | time |
|---|---|---|
| requests | 6.05 MB | 28 ms at the 1.75 Gbit/s of a two-core machine, calculated |
| of those: identities of 177,000 shared cells, 133,000 of them stale | 2.83 MB | |
| the executor, for 199,000 dependent transactions | | 10.6 ms: rules 32%, window 29%, replies 18%, items 15% |

The first profile showed 17.5 ms. That build had `lto = "off"`, which also keeps iterator adapters from being inlined.

## Groups

The executor now takes requests in groups of about 768 KiB and answers each group at once. The difficulty is that a cell's
value is final only at the end of the block.

| option | choice |
|---|---|
| The plan marks the last slice that names a cell. | No. The plan knows classes. After a collision, a cell would wait for a slice that never names it, and every slice would need a second reply. |
| Later groups report counters as differences, which are credits. | No. Asset records and frozen flags are no counters. |
| Outputs apply in slice order, and a value discards earlier credits. | No. In a component plan, a credit can follow the value of a higher slice. |
| **The last slice's value counts, and all credits apply after it.** | The executor subtracts the credits that it has reported. The replica only needs a stable sort. It no longer notices two slices that wrongly set one key. |

A key that several groups change is in several outputs. `REPLY_GROUP_BYTES=N cargo bench -p kiroa-shard --bench chains --
10000000 0 16 300000 skewed` gives exact counts:

| group | reply, B/tx | unpacked updates, B/tx |
|---|---|---|
| the whole block | 2.0 | 39 |
| 1.6 MB | 2.3 | 47 |
| **768 KiB** | 2.5 | 51 |
| one request | 2.9 | 57 |

At 768 KiB, a `skewed` block of 20,000 is one group at any depth, so it pays nothing. No other size was timed on a cluster.

Groups end by size and not by arrival. An executor that restarts can receive the same requests again, and replies of two
different divisions would report a credit twice. The first version also executed the requests of an incomplete group. That
could hide up to 1.4 ms, but took up to 16 jobs for a small block and more state, so it was removed.

A block's last slice now awaits the required reply, where slice 0 did. Otherwise the block could commit before the
executor had seen its last requests.

## Pacing

All programs leave together, so all requests would share the executor's link and complete together. A slice therefore waits,
from the arrival of its program, for the time that the earlier requests need at `shard.request_bytes_per_second`. The first
group never waits.

Grants from the executor would need no setting. They were not built: requests that are granted together also complete
together, and the link then idles for a round trip in every window. The default of 400 MB/s lies between the executor's
570 MB/s and that link's 220 MB/s.

## Latency

The effect of groups and of pacing on a block's latency has not been measured on an idle machine or on separate ones. Both
rest on the sizes and times above. Pacing may delay a block whose requests are large and whose links are fast, such as `chain`.

## Not adopted

| idea | numbers | reason |
|---|---|---|
| Reuse the executor's memory between chains | 10.64 against 10.80 ms | Built and removed. Reserving for the whole block at its first request leaves little to gain. |
| Decode and search the window on other threads | at most 62% of 10.6 ms | Not built. The link is slower than one thread, and its packets need the second core. |
| Identities of 12 bytes | 12% of the bytes | Whoever learns a seed could find a collision. |
| 8 bytes for a stale identity, and a checksum | 18% of the bytes | A cell that only a fingerprint collision made stale has no earlier identity to check. |

A slice of 18,750 `skewed` transactions takes 5 ms from its program to its request. That profile is flat, and was left alone.

The largest remaining gain is to send a preloaded batch's identities to the executor before ordering, which would take
2.8 of the 6 MB off the path.

## Outcome

Measured on separate machines, neither groups nor pacing shortened a block, and both were removed. See [peak-latency.md](peak-latency.md).
