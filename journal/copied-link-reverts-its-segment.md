# A link that was copied back reverted its segment

**Found by** a model-run test of [the fix for a repeated copy](repeated-copy-over-a-started-replica.md), which caused it.

**Symptom.** A copy ran without a block, and was copied back in place. The original then refused to start.

**Cause.** The copy's link was a separate file, which fell behind its segment. In the original, that name was the segment itself.

**Fix.** The first sync after each start replaces the link with one of a new name.

**Test.** `copy_that_has_run_without_a_block_can_be_copied_back_in_place_with_its_link_last`.

**Cost.** One directory sync after a start without a new block.
