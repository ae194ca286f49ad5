# A flipped bit in the stored revocations stopped the cluster

**Found by.** A model-run test of the fixes of F1 and F40, which caused it.

**Symptom.** After one replica restarted with a changed digit, the coordinators ignored a healthy peer, and no block
committed. With broken syntax, the node exited with 78 at every start. So did any node that could not write the file.

**Cause.** `data/revocations/NAME.toml` had no checksum, and coordinators adopt the highest value of any replica.

**Fix.** The first line is a checksum. A damaged file is logged, ignored and rewritten from `cluster.toml`. A shard or
coordinator that cannot write it runs, enforces the revocations and reports a reload failure. A replica still needs
the write, but a full disk gives status 75, so that it is restarted.

**Tests.** `stored_revocations_with_any_flipped_bit_are_ignored_and_rewritten`,
`coordinator_that_cannot_store_a_revocation_starts_and_enforces_it`. Status 75 has no test.

**Cost.** A node that has both a damaged file and an older `cluster.toml` forgets the later revocations.
