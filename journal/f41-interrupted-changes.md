# F41: interrupted changes left a revocation without effect

**Found by.** A model-run test of operations.

**Symptom.** `cluster wait` passed while nodes with an old `ca.crt` trusted the revoked authority. After an
interrupted `cluster add`, no revocation reached the bundles.

**Cause.** An authority was revoked only by its absence from `ca.crt`, and the revision covered only `cluster.toml`.
Writing a bundle failed on the missing certificate.

**Fix.** The record in `cluster.toml` revokes an authority by the generation in its name. A node reports a reload
failure while its certificate or `ca.crt` is older than that file says. Each change issues the missing certificates,
and writes the bundles even if it cannot. A repeated `remove`, or `move` with `--port`, is still refused as done; any
other change completes it.

**Tests.** `revoked_authority_is_refused_while_it_is_still_in_the_authority_file`,
`credentials_from_before_a_rotation_are_not_current`,
`change_after_an_interrupted_one_reaches_the_bundles_and_completes_it`.

**Cost.** None.
