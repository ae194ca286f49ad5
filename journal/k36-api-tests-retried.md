# K36: the API tests retried lockouts and repeated scenarios

- **Found by** a model-run review of the tests.
- **Symptom.** A rare lockout, or a leak of up to half of a client's permits, would have passed.
- **Cause.** The client's connect and ping timeouts expire on a slow host, so every broken connection was retried.
- **Fix.** The tests of lockouts use connections without timeouts, and repeat nothing. The tests of the queue of queries
  run on paused time, and compare durations and permits exactly. The simulator [excludes an election without a
  fault](k35-bench-test-repeated.md). They found no defect.
- **Tests.** `first_connection_succeeds_while_strangers_hold_every_handshake_slot_p5`, `cancelled_queries_return_all_permits`,
  `wait_for_a_turn_counts_against_the_timeout_of_a_query`,
  `query_whose_turn_would_come_too_late_to_run_gets_busy`, and the three of `crates/node/tests/api/isolation.rs`.
- **Review.** A second model-run review found two gaps. The handshake test ended with the client's side, which in TLS 1.3
  precedes the server's verdict; it now waits for the accepted connection. The permits of open calls had no test, and now have
  `cancelled_streams_return_all_permits_of_their_client`.
- **Limit.** Tests of other subjects still repeat a call after a retryable error, as any client must. The forwarding
  tests still repeat a block if the placement changed during its call.
