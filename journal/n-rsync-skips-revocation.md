# The manual's `rsync` skipped a revocation

**Found by.** A model-run test of the operator's procedures.

**Symptom.** After a rotation and a revocation within one second, the second publication copied nothing, and the revoked
key still worked.

**Cause.** `rsync -a` skips a file of equal size and equal mtime in whole seconds, and a revision or a key rarely
changes the size.

**Fix.** The manual's command has `--checksum`, also for clients' bundles.

**Tests.** `test_publication_copies_a_revocation_that_keeps_the_size_and_time_of_its_file` runs the manual's command.

**Cost.** None.
