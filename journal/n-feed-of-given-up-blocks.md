# The change feed served blocks that a recovery had given up

**Found by.** A model-run test of the change that lets a recovered cluster ignore given-up blocks.

**Symptom.** A replica was paused during `kiroa recover --accept-data-loss`, and resumed while no leader ran. A third of the new
subscribers got its given-up blocks.

**Cause.** The feed read one replica, which has no evidence against its blocks until it reaches a leader.

**Fix.** `GetChanges` returns the replica's log epoch. After each answer with blocks, both clients ask the peers for theirs, and
continue once no recovery separates it from a majority. Without such a majority, they pass over the replica if a peer's log follows
another recovery, or if a majority has other logs; see [two recovered histories](n-feed-of-two-recovered-histories.md).

**Rejected.** Requiring a majority or a leader, in the clients or in the replica: the feed is promised without a coordinator, and
from any one replica. Remembering the highest epoch of a stream: a cluster that is restored from a snapshot has lower ones.

**What remains.** A subscriber that reaches no voting replica of the recovered cluster cannot tell this one from the last survivor
of an intact partition. `test_resumed_replica_feeds_no_given_up_block_while_its_peers_are_down` is expected to fail. A caller of
`GetChanges` in another language must compare the epochs itself.

**Tests.** `feed_passes_a_resumed_replica_with_given_up_blocks`, `test_feed_passes_a_resumed_replica_with_given_up_blocks`,
`test_feed_reads_the_only_running_replica`.

**Cost.** One empty request to each peer and one more round trip for each answer with blocks; the sizes and latencies in the manual
were measured without them. If a majority is silent, an answer waits for at most 5 s, and the checks then pause for four
times as long, during which that replica is not checked.
