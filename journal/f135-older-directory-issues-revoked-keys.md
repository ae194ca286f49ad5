# An older copy of the cluster directory issued revoked keys

- **Found by** a model-run test of operations. After `rotate` and `revoke --previous`, any change in an older copy with the current `cluster.toml` gave every bundle a revoked key, and no node started again.
- **Cause.** The completion of interrupted changes issued a key of the recorded generation, which `min_key` binds to another key. A copy that had itself rotated kept its own revoked key.
- **Fix.** Before it writes anything, a change rotates every key of the directory that the file revokes in this way. Without `ca.key` it fails, and writes nothing.
- **Cost.** Such a copy cannot even revoke a client without `ca.key`.
- **Test.** `older_copy_gives_no_bundle_a_key_that_its_configuration_revokes`.
