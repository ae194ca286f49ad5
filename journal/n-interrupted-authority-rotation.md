# The next change did not complete an interrupted `rotate ca`

**Found by.** A model-run test of the fix of F41.

**Symptom.** After a failed write of `ca.crt`, `cluster wait` failed for every node, and no certificate could be issued.

**Cause.** The completion covered nodes and clients, but not the authority.

**Fix.** `ca.crt` is written after `ca.key`. If it lacks the generation of `cluster.toml`, the next change creates that
authority, unless it exists elsewhere ([n-older-copy-creates-authority.md](n-older-copy-creates-authority.md)).

**Tests.** `next_change_completes_an_interrupted_rotation_of_the_authority`,
`outdated_authority_file_does_not_replace_a_key_that_has_signed`.

**Cost.** None.
