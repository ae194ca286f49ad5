# Heartbeats alone exceeded a replica's link

**Found by** the simulator, with [200 kbit/s for each replica](lowest-block-waits-behind-sent-bytes.md). No block committed for 30 s in 4 of 8 seeds with one block at a time, and in all 8 with a backlog.

**Cause.** An overdue attempt polls every 20 ms, and each poll starts a round of heartbeats. With the regular rounds, a replica got up to 70 a second, of 450 to 900 bytes, on a link of 25 kB/s.
The control channel has no congestion window, so the reads and outputs that the attempt waited for got no rate, and it stayed overdue.

**Fix.** A link drops heartbeats while its control channel has a queue: successive round trips have exceeded 250 ms within the last 8 s, and a payload has been in flight for 50 ms.
A poll then passes 75 ms after the last one, and carries what the dropped updates had. Elections, retirements and requests for receipts always pass.
Neither a pause of the peer, nor a loss, nor a round trip of up to 250 ms is such evidence.

**Tests.** `blocks_commit_if_each_replica_has_200_kilobits_a_second`, which was an expected failure, and `polls_are_dropped_only_while_a_queue_persists`.

**Rejected.** Holding each heartbeat until the last one is acknowledged: on a distant link that delays every update. Dropping for all of the 8 s: blocks would wait for rounds after the link has recovered.

**Cost.** Behind such a queue, a replica hears of a new attempt up to 125 ms later, and the lease survives one lost heartbeat instead of four. A round trip above 250 ms counts as a queue.

**Limits.** Heartbeats still take over half of that link, and a backlog had 10 s between two commits. The lease needs about ten a second, so a link that cannot carry those still stops commits.
