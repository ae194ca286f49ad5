# A Python channel never reconnected after a second key replacement

**Found by.** A model-run test of the fix of F39, which caused it.

**Symptom.** A channel from `open_channel` failed for good after its node's next rotation.

**Cause.** It asked by name for the generation that the node had when it was opened.

**Fix.** It selects the route for each call, like the client's own channels, and probes the node's generation when
`cluster.toml` has a later one or a blocking call fails.

**Test.** `test_open_channel_follows_key_replacements_of_its_node`.

**Cost.** If the node reconnects with a new certificate while the previous one is still valid, calls can fail until the
probe ends. A stream that is already open continues after a revocation.
