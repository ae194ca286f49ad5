# The keys of unordered batches delayed blocks on a slow disk

**Found by** the simulator: seed 51005107 at `36d0cf22`, with 30 reads a second, committed nothing for 30 s.

**How it showed.** The client kept preloading batches, and each replica had 1 MB of their keys waiting for its disk. The reads of the lowest block waited behind them.

**Two causes.**

1. The simulated disk served its jobs in the order of arrival, because the simulator erased their heights. `JobClass::Disk` promises the lowest height first, a node's pool does that,
   and unordered batches have the height `u64::MAX`. The model was wrong, so it now has that order. The limits, the workload and the checks are unchanged.
2. With that order, seed 53002685 showed a defect of the product: those jobs never run on a saturated disk, and only their bytes had a bound. A replica had over 4,096 pending jobs, and
   they could fill the 32 MiB in which ordered blocks open their keys. They now start only below 1,024 jobs and half of those bytes.

**Rejected.** Keeping the model, and holding the jobs back in the replica: that repeats the pool's order in the state machine, and leaves the disk's threads idle before a block.

**Tests.** `unordered_batches_leave_room_for_the_jobs_of_ordered_blocks`, and the backlog phase of the seeds.

**The same on a shard.** In the backlog phase of seed 53003514, a shard with busy cores had over 4,096 pending jobs. Each forecast and each height repeated the summaries and records of up to
256 preloaded batches, behind the live blocks. At most 1,024 such jobs are now pending, and a further batch waits for a later pass. `forecasts_start_a_bounded_number_of_jobs` tests it.
