# F69: a key rotation ended a running client

**Found by.** A model-run test of operations.

**Symptom.** `kiroa submit` exited with `UNAUTHENTICATED` in about one of three rotations, although the new key was in
its directory.

**Cause.** A node could load the revocation before the client's next reload, and the client reconnected with its old
key.

**Fix.** The client reloads before each connection, and again at the node's first bytes, which follow the node's
check. If its key has been replaced and revoked by then, the connection fails with a retryable error.

**Tests.** `client_is_not_refused_for_a_key_that_was_just_rotated_and_revoked`.

**Cost.** Two readings of four small files for each connection.
