# F24: a future that was not polled blocked the Rust client

- **Found by** a model-run test of the clients.
- **Symptom.** A `select!` loop over `stream_results` and `commit_block` deadlocked. Beside an idle submitter,
  a failover took 5 s.
- **Cause.** One caller polled the coordinators for all, and held that lock inside its own future.
- **Fix.** The polls run in a task that ends with its caller's future. So do the feed's calls, whose unread
  answers could fill a connection's window. An idle submitter drops its polls.
- **Tests.** `result_stream_that_is_not_polled_blocks_no_other_call`,
  `idle_submitter_lets_other_calls_poll_the_standby`.
- **Cost.** One task for each call that lasts over 20 ms in a cluster with a standby, and for each call of the
  feed.
