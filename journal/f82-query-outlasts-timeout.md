# F82: a query got its error after twice the request timeout

- **Found by** a model-run test of request histories.
- **Symptom.** Behind two queries of 1,024 keys, an error came after 9.5 s.
- **Cause.** The wait for a turn and the wait for the replicas each had a whole timeout.
- **Fix.** They share one, as do the two steps of a `GetResult` with `is_waiting`.
- **Tests.** `wait_for_a_turn_counts_against_the_timeout_of_a_query`, `wait_for_a_commit_counts_against_the_timeout_of_its_result`.
- **Cost.** Such a query gets `timeout`, which does not name the unavailable partition.
- **Not changed.** The timeout of an interleaved block begins after its wait of up to 5 s for its predecessor.
  That wait is flow control: under a backlog, a shared timeout would fail healthy blocks.
