# `kiroa recover` reported blocks as lost that were already given up

**Found by** a model-run test of repeated recoveries.

**How it showed.** A shard was paused through a recovery that gave up its last height. A second `kiroa recover`, on current disks, refused without `--accept-data-loss`.

**Cause.** The command read the announced height without its epoch. Only [elections](n-announcement-precedes-a-recovery.md) compared that.

**Fix.** Shards and replicas report the epoch. `recover` and `snapshot export` ignore the height if a majority of every partition has logged a later recovery. Fewer disks do not suffice, because a wrong clock may have raised their epoch.

**Tests.** `recover_ignores_the_height_that_a_shard_heard_before_an_earlier_recovery`, `epoch_is_superseded_only_by_a_recovery_on_a_majority_of_every_partition`.

**Cost.** One more gauge.
