# F14: a run digest passed as a batch digest

- **Found by** a model-run test of execution.
- **Symptom.** A payment inside another transaction's memo executed, under a hash that no block has.
- **Cause.** Batch digests and descriptor digests name runs in one store, and a shard compared only digest and
  count.
- **Fix.** The assignment says whether the run is a whole batch, and the shard compares that too. The block hash
  does not cover a whole batch's stated transaction count either. A wrong count never executes, but it could
  displace a correct description. It is now refused once shards have shown the runs; before that, the block gets
  `run_unavailable` and commits whole.
- **Tests.** `digest_of_a_partial_run_is_no_batch_digest`,
  `wrong_transaction_count_in_a_resubmission_cannot_stop_a_block`.
- **Cost.** One byte for each slice of an assignment.
