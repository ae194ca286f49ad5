# A copy without a log epoch stopped a recovered cluster

**Found by** a model-run test of replication.

**How it showed.** A replaced replica stopped after its snapshot transfer, before it had caught up. A recovery gave up its blocks. When it returned, every block got `stale_partition` until all coordinators restarted.

**Cause.** Such a copy has the log epoch 0, which preceded no recovery. Coordinators took its watermark, and the replica did not compare it with the leader's.

**Fix.** After a recovery, the watermark of a copy enters a coordinator's history only if the best logs hold it. Otherwise it binds only an election without a verified quorum. A copy that is above the leader that admits it exits with 78.

**Tests.** `copy_of_given_up_blocks_does_not_stop_the_voters_of_a_recovery`, `copy_of_given_up_blocks_takes_no_epoch_and_does_not_vote`, `watermark_of_a_copy_binds_restarted_replicas_until_they_hold_it`.

**Open.** If the other replicas restart as it returns, the election refuses until it is emptied: `copy_of_given_up_blocks_does_not_stop_a_restart_of_every_replica`. A copy from after the recovery, beside old disks, looks the same. Its promise does not date it, because any candidate raises that. The copy would have to store its peer's log epoch, which was not tried.

**Cost.** None.
