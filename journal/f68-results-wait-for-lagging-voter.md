# F68: each result without receipts waited 2.5 s for a lagging voter

- **Found by** a model-run test of the core's leads.
- **Symptom.** Beside a voter with a hung fsync, a stream returned 0.4 results a second.
- **Cause.** The query waited for every voter's answer, and ignored refusals.
- **Fix.** It asks and awaits only voters whose log reaches the height, and that have neither answered nor refused a height
  at or below their watermark. An overloaded one is still awaited.
- **Test.** `result_without_receipts_waits_only_for_a_replica_that_may_have_them`.
- **Cost.** None. A voter that has the height, but whose reads hang, still delays each such result by half the
  request timeout, because it may hold the only copy of the receipts.
