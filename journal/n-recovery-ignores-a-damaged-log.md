# `kiroa recover` dropped blocks that a damaged replica knew of

**Found by** a model-run test of the fix of F106. Blocks 11 to 20 were on two replicas. One stayed down, and the other had a flipped bit in its manifest. It read commit 20 from its
log and kept its files, but `kiroa recover` listed it as empty, and started at height 10 without `--accept-data-loss`.

**Cause.** A replica that cannot load has no headers to report, and the recovery got its last commit in no other way.

**Fix.** The replica reports that commit in `announced_height` and `announced_lineage`, which a recovery already reads from every node, and for which it already objects. No message changes.

**Test.** `p3_damaged_replica_keeps_its_files_beside_unverified_peers_that_lack_its_last_commit`.
