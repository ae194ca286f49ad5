# A refused election left the coordinator at a given-up height

**Found by** a model-run test of recoveries.

**How it showed.** The only replica of a partition that had logged a recovery was down for 3 s, and one with given-up blocks returned meanwhile. Every block got `stale_partition` until the coordinator restarted.

**Cause.** An election merged the headers of each best log into the coordinator's history before it checked them. It refused, and nothing undid the merge.

**Fix.** It merges them into a copy, which replaces the history only when the election is won.

**Test.** `refused_election_keeps_no_watermark_that_a_recovery_has_given_up`.

**Open.** The same stall follows if such an election is won, and the returned replica crashes before it logs that epoch: `election_that_no_log_has_recorded_keeps_no_given_up_watermark`. The leader has announced the watermark by then. Withdrawing it was not tried, because announcements are what protects blocks from old disks.

**Cost.** None.
