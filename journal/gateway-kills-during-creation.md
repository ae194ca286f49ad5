# Two kills during the creation of an index leave it refused

- **Found by** a model-run test of the operator's tools.
- **Symptom.** In 7 of 26 such pairs of kills, every later start exited with `stripe-N is damaged`, for a missing `keyspaces/1/v0`.
- **Cause.** The first kill left a keyspace that the meta keyspace did not name yet. The second interrupted its removal by `fjall`, and [the verification](gateway-damaged-manifest.md) demanded its manifest.
- **Fix.** While the meta keyspace's verified manifest has version 0, it names no keyspace, so no other manifest is demanded.
- **Test.** `database_with_a_partly_removed_unnamed_keyspace_opens`.
