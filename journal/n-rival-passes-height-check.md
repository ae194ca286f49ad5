# An uncommitted rival block passed the checks of heights

**Found by** a model-run test of recovery.

**How it showed.** `kiroa recover` accepted an old disk with another block at the acknowledged height.

**Cause.** `recover` and the election compared heights, not versions.

**Fix.** Shards keep the lineage of the announced height, and the disk evidence lists its recent versions. The election and `recover` require the known version itself. An election reports a rival as `divergence`.

**Tests.** `logged_block_is_adopted_only_if_it_is_the_one_that_a_shard_knows`, `disk_with_a_rival_block_does_not_hold_the_known_version`.

**Cost.** 32 bytes in each heartbeat. `recover` reads a shard's lineage from a metric, so it compares 48 bits; the election compares all.
