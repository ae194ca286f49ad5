# A paused feed subscriber locked out those with the same credentials

- **Found by** a model-run test of the clients, with `storage.memory_bytes` of 256 MiB. The fix of [unread responses](f123-unread-responses-and-held-runs.md) caused it.
- **Cause.** One certificate gets one answer beyond the pool's share, and the paused process kept that answer without a limit. Each answer also reserved its whole block, even for a fragment of 16 KiB.
- **Fix.** A node closes a client's connection that has taken no byte for 10 s (`TCP_USER_TIMEOUT`), and ends an answer of the feed that gets no HTTP/2 credit for as long. An answer reserves its own size.
- **Wrong guess.** The timeout of TCP alone passed two runs of three: the client's HTTP/2 window can close before its socket is full.
- **Cost.** A client that is paused for longer during a large answer must repeat the call, as both libraries do.
- **Tests.** `test_node_closes_the_connection_of_a_client_that_takes_no_byte`, `response_with_a_write_timeout_is_dropped_only_if_it_gets_no_credit`. The smaller reservation has no test of its own.
