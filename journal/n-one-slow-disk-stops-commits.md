# One slow disk of three stopped commits

**Found by** a model-run test of the limits, after the fix of [F119](f119-slow-disk-is-taken-for-a-stall.md). One paged replica dropped to 20 reads a second, and nothing committed for 40 s.
`71430b70` committed 33 blocks in that time.

**Cause.** A hedge needed credit while the first replica reported any progress, and only answered reads give credit. During the stall there were none. The leader took the same
reports for a shared queue, and waited too.

**Fix.** A read that has taken 1 s and four times as long as the shard's recent answers may ask each other replica once, without credit. If all disks are slow, the recent answers are too,
so only the first such block repeats its reads, at most once for each replica.

The leader now [measures each replica's disk](n-any-disk-hides-a-stall.md).

**Test.** `read_at_the_only_slow_replica_is_hedged_without_credit_unless_all_reads_take_as_long`.
