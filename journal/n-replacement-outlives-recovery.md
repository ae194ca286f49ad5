# A replacement from before a recovery could be installed after it

**Found by.** A model-run review of [the transfer](n-transfer-keeps-given-up-headers.md). It was not reproduced with processes.

**Symptom.** A replica continued and installed its stored replacement under a recovered leader. If all of it had arrived before the recovery, its given-up blocks would become the replica's state.

**Cause.** The installation checks only that the copy is consistent in itself.

**Fix.** A replacement stores the epoch in which it began, and the replica discards it once a recovery separates that epoch from its promise, unless [its blocks are still committed](n-recovery-discards-current-replacements.md).

**Test.** `replacement_that_began_before_a_recovery_is_installed_only_if_its_blocks_are_committed`.

**Cost.** A recovery restarts the replacements during which blocks have committed.
