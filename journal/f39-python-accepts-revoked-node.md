# F39 and K3: the Python client accepted a revoked node

- **Found by** a model-run test of the tools.
- **Symptom.** It returned results of a revoked coordinator, on new and open connections.
- **Cause.** grpcio has no callback for a peer's certificate, and checks only one server name.
- **Fix.** Once a node has a revoked generation, its channels ask for the name `GENERATION.NAME.holder.kiroa`
  of one valid generation, so the handshake enforces the revocation. After a failure, a separate handshake
  reads which generation the node presents, since that may be older or newer than the directory's latest.
  Revoked authorities are left out of the roots. Calls on a channel from before a revocation are cancelled,
  and their answers dropped. `min_generation` never decreases in a running client. After `UNAUTHENTICATED` it
  rereads its own key at once (F69).
- **Tests.** `test_client_refuses_revoked_nodes_on_open_and_new_connections`,
  `test_client_accepts_every_generation_that_is_not_revoked`,
  `test_client_refuses_a_revoked_authority_that_its_file_still_has`,
  `test_client_reads_its_rotated_key_when_a_node_refuses_the_old_one`.
- **Cost.** Each revocation reconnects to that node. A channel from `open_channel` checks the revocations of
  the moment it was opened. Other TLS clients must ask for that name themselves.
