# A change to an older copy of the cluster directory created a second authority

**Found by.** A model-run test of the operator's tools.

**Symptom.** The operator followed the manual and copied `cluster.toml` from a host into a copy from before `rotate ca`.
The next change, of any kind, silently created another authority of the same generation and issued keys from it. Publishing
them replaced the authority that the running nodes and clients trusted.

**Cause.** The completion of an interrupted `rotate ca` took a `ca.crt` below the generation of `cluster.toml` as proof of
the interruption, unless a certificate had an unknown issuer. In an older copy none has.

**Fix.** `rotate ca` writes `credentials/ca.pending` before `cluster.toml`, and removes it after `ca.crt`. Only that file
permits the completion. Without it the change is refused, with the way out. A rotation that `d1c0908` interrupted
has no marker either, so the error also tells how to write one.

**Tests.** `older_copy_with_a_current_configuration_creates_no_second_authority`,
`rotation_that_an_earlier_build_interrupted_completes_as_the_refusal_advises`.
`outdated_authority_file_does_not_replace_a_key_that_has_signed` now also requires the refusal.

**Cost.** One more synced file for each `rotate ca`.
