# F40: a revoked client was admitted again

**Found by.** A model-run test of the operator's tools.

**Symptom.** A revoked client committed blocks after a truncated `cluster.toml`, after a restart with an older one,
and on a node that could not reload its own key.

**Cause.** The optional credentials tables came last, a reload checked only the revision, a node remembered nothing
over a restart, and a failure of its own key discarded the whole change.

**Fix.** The required state nodes come last. A reload refuses any lower `min_generation`. Each node syncs its
revocations to `data/revocations/NAME.toml` and adds them at its start. Revocations and addresses apply even if the
key is unusable.

**Tests.** `truncated_file_that_loses_a_revocation_is_invalid`,
`file_without_a_loaded_revocation_is_no_successor_and_a_restart_restores_it`,
`restart_with_an_older_file_keeps_a_revocation`, `node_that_cannot_reload_its_key_applies_a_revocation`.

**Cost.** A new small file for each node, written at each revocation. Earlier builds ignore it.
