# A wrong clock let a given-up history replace acknowledged blocks

**Found by** a model-run review of [the clock's order of recoveries](n-recoveries-share-an-epoch.md).

**How it showed.** The second of two recoveries had a clock that was behind. When a replica of the first returned, the election adopted its log, and the current replicas exited or dropped their last block. With a clock behind the logs, two recoveries from the same copies led the same epoch.

**Cause.** The higher epoch always won, and without a usable clock it depended only on the logs.

**Fix.** A recovery commits only after a majority of every partition follows it. If no partition has such a majority for the highest recovery, the election must hold the last committed version of the other recoveries' logs: a watermark, or a block that a majority of every partition has logged. Otherwise it refuses with `divergence` and names both replicas. A recovery whose clock is implausible or behind its epoch skips 1 to 4,096 steps, at random, above every epoch that it has seen. That also covers the recoveries after one whose clock was far ahead.

**Rejected.** Following the majority instead of refusing: with one restored disk, the minority can hold the only current log. Refusing for any logged block: that stops a cluster within its tolerated faults, because elections drop uncommitted blocks.

**Tests.** `higher_recovery_epoch_of_a_minority_replaces_no_acknowledged_block`, `recovery_replaces_a_block_of_another_one_only_if_a_majority_follows_it`, `recovery_without_a_majority_is_followed_only_if_it_continues_the_other_logs`, `recoveries_with_a_clock_behind_their_logs_have_distinct_epochs_above_every_promise`.

**Open.** If a current disk is also lost or restored, the remaining one can look like a replica that only lags or has an uncommitted block: `wrong_clock_and_a_lost_disk_drop_no_block_whose_header_is_unlogged`. Logs would have to store each recovery's ancestors. Two random epochs are equal once in 4,096 cases.

**Cost.** With correct clocks, the same refusal occurs if a replica returns with given-up blocks of an earlier recovery while no partition has a majority of current disks.
