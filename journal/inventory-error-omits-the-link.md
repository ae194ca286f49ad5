# The refusal of an older copy omitted the intact link

**Found by** a model-run test of [the fix for a repeated copy](repeated-copy-over-a-started-replica.md).

**Symptom.** After a clean stop and a copy without `inventory`, the error advised a restore, although a link had every block.

**Cause.** The check of the inventory failed before the code that adds the advice.

**Fix.** Its error gets the advice too.

**Test.** `older_copy_without_an_inventory_is_repaired_from_the_link_after_a_clean_stop`.

**Cost.** None.
