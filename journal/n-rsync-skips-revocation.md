# The manual's `rsync` skipped a revocation

**Found by.** A model-run test of the operator's procedures.

**Symptom.** After a rotation and a revocation within one second, the second publication copied nothing, and the revoked
key still worked.

**Cause.** `rsync -a` skips a file of equal size and equal mtime in whole seconds, and a revision or a key rarely
changes the size.

**Fix.** The manual's command has `--checksum`, also for clients' bundles.

**Tests.** None in the project, because the defect was in the manual. The script that showed it passes with the new
command.

**Cost.** None.
