# F39: the Rust client kept using a revoked node

**Found by.** A model-run test of operations.

**Symptom.** A running `kiroa submit` printed results that a revoked coordinator sent 3 s after its revocation.

**Cause.** Only the handshake checked the node's certificate.

**Fix.** Each read and write checks it again if the directory has changed, also against the trusted authorities.
Revocations apply even if the client's own key cannot be reloaded.

**Tests.** `client_leaves_an_open_connection_to_a_revoked_node`.

**Cost.** A lock and a clock reading for each read and write.
