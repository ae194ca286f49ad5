# A burst of valid batches collapses the gateway's throughput

- **Found by** a model-run test of the clients, on the release program of `71430b70`.
- **Symptom.** 320 wallets each call Python's `commit_transactions` at once with 4,096 independent payments, on 4 cores that they share with the devnet. Throughput falls from about 35,000 payments a second to between 500 and 4,500, and only 42 to 50 calls complete within 90 s. Sent four at a time, all commit in 31 to 38 s. With 128 wallets, an earlier form of the script passed.
- **Cause,** from reading, `top` and `perf`. The gateway has no bound on submissions in progress, and the default rate limit is above its capacity. After the 5 s timeout of the mempool call, `submit_transactions` (`crates/gateway/src/server/transactions.rs`) looks up all 4,096 ids in `run_blocking`, which is not cancelled with the request. Those look-ups took most of 3 cores on 140 threads. Both clients resend the whole batch after 100 ms, with its committed ids, and ignore `Retry-After`; `admit_checked` verifies each again.
- **Fix.** At most 16,384 transactions are at the mempool, and as many in look-ups, which own their [reservation](f148-gateway-bounds.md). Other requests wait for 4 s and then get 503. With only the timeout of 20 s, the head
  of the queue would be served just before it expires. `wait_ms` starts after that queue, and both clients resend only what is not final.
- **Tests.** `submissions_without_a_quorum_name_the_cluster_and_only_large_ones_queue` and `test_only_transactions_without_a_final_state_are_resent`.
  `tests/known_issues/scripts/gateway/concurrent_batches_never_commit.py` stays as a passing test of `-m benchmark`: all 320 calls complete.
