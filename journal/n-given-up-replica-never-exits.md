# A replica with given-up blocks stayed unverified instead of exiting

**Found by** a model-run test of repeated recoveries.

**How it showed.** A replica returned with given-up blocks, far below the leader. It neither voted nor exited, and logged no cause.

**Cause.** It exited on a peer's `NoCommonVersion` only if it had the header of the requested version. After it had collected the outputs of later blocks, it requested their base, whose header no heartbeat carried.

**Fix.** Any header at or above that height shows that the requested version is committed.

**Test.** `log_with_given_up_blocks_stops_the_node_although_the_header_of_its_target_is_unknown`. The original run had no debug log, so the cause was derived from the code.

**Cost.** None.
