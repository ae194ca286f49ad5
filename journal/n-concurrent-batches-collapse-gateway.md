# A burst of valid batches collapses the gateway's throughput

- **Open.** Found by a model-run test of the clients, on the release program of `71430b70`. No fix has been tried.
- **Symptom.** 320 wallets each call Python's `commit_transactions` at once with 4,096 independent payments, on 4 cores that they share with the devnet. Throughput falls from about 35,000 payments a second to between 500 and 4,500, and only 42 to 50 calls complete within 90 s. Sent four at a time, all commit in 31 to 38 s. With 128 wallets, an earlier form of the script passed.
- **Cause,** from reading, `top` and `perf`. The gateway has no bound on submissions in progress, and the default rate limit is above its capacity. After the 5 s timeout of the mempool call, `submit_transactions` (`crates/gateway/src/server/transactions.rs`) looks up all 4,096 ids in `run_blocking`, which is not cancelled with the request. Those look-ups took most of 3 cores on 140 threads. Both clients resend the whole batch after 100 ms, with its committed ids, and ignore `Retry-After`; `admit_checked` verifies each again.
- **Suggested fix.** Bound the transactions in progress, and refuse the rest before any look-up. Resend only ids that are not final, with a backoff.
- **Test.** `tests/known_issues/scripts/gateway/concurrent_batches_never_commit.py`, which depends on 4 cores: 3 of 3 runs; its control 0 of 3.
