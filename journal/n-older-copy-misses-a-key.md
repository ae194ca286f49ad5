# A revocation in an older copy of the cluster directory missed a newer key

**Found by.** A model-run reading of the operator's tools.

**Symptom.** After `rotate admin`, a `revoke admin` in an older copy passed `cluster wait`, and the rotated key still committed blocks.

**Cause.** A revocation covers the generations that its file has. Nodes refused a lower `min_generation`, but not a lower
`generation` or a missing client.

**Fix.** Nodes refuse both, so `wait` fails. They store the generations with their revocations, to do so after a restart too.
The stored generations stay out of the credentials: beside an older file, a node would send a moved peer's new generation
to its old address.

**Test.** `older_copy_that_lacks_an_issued_key_is_refused_until_it_has_that_generation`.

**Cost.** Nodes also write `data/revocations` at a rotation and for an added client.

**Open.** If both copies rotate a name, two keys have one generation, and `revoke --previous` leaves both valid. The two
rotations write identical `cluster.toml` files, so no node can tell them apart. A fix needs the keys' fingerprints in that file,
whose released parsers refuse unknown fields; it was not attempted.
`rotation_in_an_older_copy_replaces_the_key_that_another_copy_issued` is expected to fail.
