# A second upgrade reported an intact sole replica as damaged

**Found by** a model-run test of the fix for partial copies, which caused it.

**How it showed.** An operator upgraded, stopped the replica, and went back by copying the saved directory over it. The earlier release committed more blocks. At the next upgrade the replica exited, and advised a snapshot import.

**Cause.** Earlier releases ignore `inventory`, so it stayed, and the start compared the longer log with it.

**Fix.** A start compares the last segment only if the manifest has the current format. The check of a moved directory is unchanged.

**Test.** `inventory_from_before_a_rollback_does_not_describe_the_log_of_an_earlier_release`.

**Cost.** None.
