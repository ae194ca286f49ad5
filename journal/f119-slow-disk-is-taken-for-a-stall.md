# F119: a valid block never committed on a slow paged disk

**Found by** model-run tests of storage and of the path of a block.

**How it showed.** With 3,000 reads a second and 224 MiB, a block of 10,000 transfers needs about 13 s of reads. After 180 s it had
10 retries, over 510,000 bucket reads and no answered read.

**Cause.** Nobody could tell a slow disk from a lost message. Every hedge, backup and retry started a full job for the same keys, and no
job was cancelled. The cache was smaller than the block, so the opening, the read, the staging and the hashing each missed again.

**Fix.**

- Equal lists of keys share one series of jobs (`disk_reads.rs`, `opening.rs`), across attempts and versions. A job opens 2,048 sorted keys, so
  the disk turns to a lower height between jobs, and the series ends with the last attempt that needs it.
- The buckets of the lowest uncommitted final block are pinned in the cache. A proposal is not, since it may never leave.
- A replica sends `DiskProgress` while blocks, not queries, read from its disk. The leader then [waits](f120-overload-feeds-itself.md).
- A shard's hedges need credit while the replica may only be slow.

**Rejected.** A larger cache limit during the block: the clock still evicts some of its buckets. Keeping all that was touched since the last
block: queries on an idle chain would grow it without bound. A cancellation flag in one long job: it cannot yield to a lower height.
Deriving progress from `read_rate`: it omits staging and hashing, and changes while a disk hangs.

**Result.** That block commits in 14 s, with 38,584 reads and no retry. The block of 20,000 transfers at 256 MiB takes 61,000 reads instead of over a million.

**Tests.** `hedge_and_retry_of_a_read_share_its_disk_job`, `long_read_takes_several_jobs_and_ends_with_its_attempt`,
`pinned_block_that_exceeds_the_cache_reads_each_bucket_once`, `hedges_need_credit_while_the_replicas_advance_but_not_once_they_are_silent` and
`backlog_on_slow_disks_is_as_efficient_as_one_block_at_a_time`. The test of `Opening`'s bound now uses different keys for its two jobs of one height, since equal ones share a job.

**Cost.** A cached bucket takes 8 more bytes. One block can exceed the cache by about 300 bytes for each of its keys. Under protocol 6 there is no `DiskProgress`, so
the leader still retries, but a retry joins the running jobs.

**Limits.** A backlog whose buckets exceed the cache reads some twice: in the simulator, 16 blocks on a cache for about as many took 1.4 to 1.9 times the reads.
A node's window in bytes is meant to prevent that. The disk test's state was enlarged until the test passed, so the small cache is now the expected failure
`backlog_that_exceeds_the_cache_takes_the_reads_of_one_block_at_a_time`: 1.4 to 1.8 times the reads, at about 70% of the speed.
[Queries share the disk with blocks](queries-starve-blocks-on-a-slow-disk.md), and have no lower priority there.
