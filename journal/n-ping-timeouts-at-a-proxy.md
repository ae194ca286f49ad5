# Two ping timeouts did not suit a proxy

- **Found by** a model-run test of the clients.
- **Symptom.** After its connections had stalled at a proxy, every call of the Python client timed out. Through a slow proxy, Rust's `speculate_block` never finished a whole block.
- **Cause.** gRPC replaced a stalled Python connection only after 70 s. Rust sent proposals on a connection with a ping timeout of 5 s, and the ping queued behind the block.
- **Fix.** Python pings every 2 s, with a timeout of a quarter of the client's, from 15 to 60 s. Rust sends proposals on a bulk connection.
- **Test.** `test_block_commits_after_its_connection_has_stalled_at_a_proxy`, `late_ping_response_does_not_close_the_connection_of_a_proposal`.
- **Cost.** A Rust client that speculates has one more connection.
