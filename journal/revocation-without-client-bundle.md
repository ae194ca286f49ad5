# `revoke --previous` failed without a client's bundle

**Found by.** A model-run test of the operator's tools, by reading.

**Symptom.** After an added client's bundle was moved to its holder, `revoke --previous --all` failed with "No such file" and
revoked nothing.

**Cause.** The command read the latest generation from the certificate, although other commands permit an absent bundle.

**Fix.** Without the bundle, it takes the generation from `cluster.toml`. That file does not record who issued a certificate,
so `revoke --previous ca` still refuses, and now says how to continue.

**Test.** `previous_keys_of_a_client_are_revoked_without_its_bundle`.

**Cost.** If a rotation of such a client was interrupted before it wrote the bundle, the revocation locks the client out until the next one.
