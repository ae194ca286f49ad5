# Heartbeats alone exceed a replica's link (open)

**Found by** the simulator, with [200 kbit/s for each replica](lowest-block-waits-behind-sent-bytes.md). No block committed for 30 s in 4 of 8 seeds with one block at a time, and in all 8 with a backlog.

**Cause.** An overdue attempt polls every 20 ms, and each poll starts a round of heartbeats. With the regular rounds, a replica got up to 70 a second, of 450 to 900 bytes, on a link of 25 kB/s.
The control channel has no congestion window, so the reads and outputs that the attempt waited for got no rate, and it stayed overdue.

**Tried, in `74413908`.** A link dropped heartbeats while its control channel had a queue: successive round trips had exceeded 250 ms within the last 8 s, and a payload had been in flight for 50 ms.
A poll then passed 75 ms after the last one. The simulated runs committed, with up to 10 s between two blocks.

**Why it was withdrawn.** A model-run test on processes found no gain and a new cost.

| case | with the change | without |
|---|---|---|
| real TCP, `tbf` at 200 kbit/s | 0 to 2 blocks in 30 to 55 s, in 7 runs | 0 or 1 |
| replicas 120 ms away, for 8 s after a spike of 1.5 s | up to 357 ms a block, and 1 to 6 late blocks | 250 ms, and none |

A payload is always 50 ms in flight on such a link, so that was no evidence of a queue. Why real TCP gains nothing was not traced; the replicas alternated between reachable and unreachable.

A later test found a possible gain that the withdrawal gives up: a [first copy](f126-restarted-paged-replica-lags.md) at 2 MB/s took 60 to 64 s with the change, and over 100 s without.

**Rejected.** Holding each heartbeat until the last one is acknowledged: on a distant link that delays every update. Heartbeats that list only changes were not built.

**Test.** `blocks_commit_if_each_replica_has_200_kilobits_a_second` is expected to fail.
