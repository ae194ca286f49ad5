# `stream_results` reported receipts as gone while their replica restarted

- **Found by** a model-run test of the clients.
- **Symptom.** Only one of three replicas retained a height's receipts. While it was down, the stream ended with the final
  error `not_retained`.
- **Cause.** `GetResult` must return a header without waiting for a dead replica, and the clients took every result
  without receipts for proof that none has them.
- **Fix.** With `is_every_replica_required`, `GetResult` answers `partition_unavailable` while a silent replica may have
  them. The Rust stream sets it, and the Python stream confirms missing receipts with it.
- **Test.** `receipts_are_reported_as_gone_only_if_no_silent_replica_may_have_them`.
- **Cost.** While a replica of partition 0 is down, a stream at a height that really is too old fails only at its timeout.
