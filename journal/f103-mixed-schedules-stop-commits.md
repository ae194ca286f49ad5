# F103: the change to rules 2 stopped commits

**Found by** model-run tests of the core and of operations.

**How it showed.** A shard got SIGTERM during a block with a transfer in asset 1. The backup of its slice had the other schedule and sent another summary, so the leader reported `divergence`.

**Cause and fix** are those of [F102](f102-mixed-schedules-commit-wrong-root.md): shards with different schedules are now different builds, so no backup has another one. If the last shard of
a block's build restarts, the leader starts a new epoch, and clients resubmit, as during an upgrade.

Treating the difference as a failed slice was rejected, because it would also hide a runtime that is not deterministic.

**Test.** `p1_shards_with_different_schedules_share_no_block`.
