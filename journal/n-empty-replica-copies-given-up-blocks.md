# An empty replica copies given-up blocks from a returning peer

**Found by** a model-run test of replication.

**How it showed.** After a recovery on three of five replicas, the other two returned together: one empty, one with given-up blocks. The first copied from the second before that exited. It did not vote until the chain had passed the given-up height.

**Cause.** A source needs only the request's target, but serves everything up to its own watermark. Before the first new block, both chains have that target.

**Open.** No fix was built. A source above the leader's last heartbeat is ordinary under load, so the receiver [cannot reject it](n-transfer-waits-for-given-up-heights.md). A source that refused until it had logged the recovery would block a transfer that the election needs.

**Test.** `empty_replica_copies_no_given_up_blocks_from_a_peer_that_has_not_exited_yet` is expected to fail.
