# A transfer waited for heights that a recovery had given up

**Found by** a model-run review of [an earlier fix](n-transfer-keeps-given-up-headers.md), and shown by a model-run test of replication.

**How it showed.** An empty replica had copied headers up to height 3,000, and a recovery returned the chain to height 5. The replica stayed empty, without an error, until the new chain had reached 3,000.

**Cause.** The receiver took a source below its headers for a lagging one.

**Fix.** A leader that admits the replica has every block that was committed before the replica's start and before the last recovery. If the transfer had a higher one by then, it begins again. Later pieces do not count, because a source can be ahead of the last heartbeat.

**Tests.** `transfer_of_given_up_blocks_restarts_although_the_chain_stays_below_them`. `transfer_continues_while_its_source_is_ahead_of_the_last_heartbeat` holds the ordinary case.

**Cost.** None. A transfer that already has all its pieces still loads. That copy never votes, and exits with 78 at a conflicting header or in the next epoch.
