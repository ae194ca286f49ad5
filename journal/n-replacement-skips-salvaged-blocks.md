# A replaced replica skipped its peers' salvaged blocks

**Found by.** A model-run test of the fixes of K25 and F25.

**Symptom.** After two replicas had repaired their logs, replacing the replicas in turn lost retained receipts.

**Cause.** Asked for an expired block, a source named the start of its log, which is above its salvaged blocks.

**Fix.** It names the next salvaged height above the requested one, if it has any.

**Test.** `transfer_continues_at_the_next_salvaged_block_after_an_expired_or_damaged_one`.

**Second fix.** A log has no gap, so the copy dropped every block before one that no answering peer had. It now lists them in
`salvage`, as a repair does: `transfer_keeps_the_blocks_before_a_lost_one_through_a_power_loss_at_every_operation`.

**Cost.** At each gap, the receiver reads the blocks since the previous one again.
