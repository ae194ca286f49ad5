# A clean stop lists an unsynced segment length

**Found by** the tests of the reverted fix of a [repeated copy](repeated-copy-over-a-started-replica.md).

**Symptom.** After a repair of the log, a clean stop and a power loss, a sole replica refused its intact directory.

**Cause.** The repair begins a segment, whose allocated length is unsynced until its first frame. The `inventory` listed that length.

**Fix.** The stop syncs the last segment first, which costs one `fdatasync`.

**Test.** `inventory_after_a_log_repair_is_valid_after_a_power_loss`.
