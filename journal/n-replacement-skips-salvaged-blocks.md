# A replaced replica skipped its peers' salvaged blocks

**Found by.** A model-run test of the fixes of K25 and F25.

**Symptom.** After two replicas had repaired their logs, replacing the replicas in turn lost retained receipts.

**Cause.** Asked for an expired block, a source named the start of its log, which is above its salvaged blocks.

**Fix.** It names the next salvaged height above the requested one, if it has any.

**Test.** `transfer_continues_at_the_next_salvaged_block_after_an_expired_or_damaged_one`.

**Cost.** None. A copy has no gap, so it still begins after the last block that no peer has.
