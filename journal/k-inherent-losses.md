# K2, K5, K7, K14: losses that no protocol can prevent

Each has a twin: a run that must succeed, in which every node and client that takes part has the same files and gets the same messages. `docs/protocol.md` states the limits under "What remains inherent".

| loss | its twin | evidence that is used if it exists |
|---|---|---|
| K2. More disks are old than the tolerance, and no running node or client knows a later block. | The cluster stopped when the copies were taken, and restarts. | The heights that shards, coordinators, replicas and clients know; [files that a copy leaves behind](repeated-copy-over-a-started-replica.md). |
| K5. `kiroa recover` drops a block of which no reachable node has heard. | The stopped replicas never got that block, and the recovery loses nothing. | The same heights, silent nodes, and [a split in progress](f108-recover-ignored-silent-children.md). The command always asks, and says above which height blocks are lost. |
| K7. Every replica has an unused directory again, all nodes restart, and no coordinator with a stored commit answers. | The first start, which must succeed without a standby. | [The coordinators' first commit](n-unused-marker-restarts-history.md), and the heights above. |
| K14. Cut-off nodes of the old history serve a client that lacks the new id. | No recovery took place, and the other nodes are down. | The history id in any handshake, request or `cluster.toml` that reaches them. Leases would end such reads, but not commits of a cut-off majority, which the operator declared gone. |
