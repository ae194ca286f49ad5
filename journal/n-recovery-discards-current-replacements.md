# Each finished transfer discarded those of the other partitions

**Found by** a model-run test of replication, as a regression of [an earlier fix](n-replacement-outlives-recovery.md).

**How it showed.** Each of four partitions had an empty replica and one that needed a snapshot. No block committed for 44 to 56 s, the sum of the transfer times, instead of 13 to 15 s.

**Cause.** A replica that loads its replacement ends the adoption. With the empty replicas, the next election is a recovery again, and every recovery discarded all replacements.

**Fix.** A replacement continues if a header from after the recovery shows that its highest version is committed.

**Test.** `replacement_that_began_before_a_recovery_is_installed_only_if_its_blocks_are_committed`.

**Cost.** None.
