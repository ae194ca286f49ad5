# A subscriber with a backlog gets no block over a slow link (open)

**Found by.** A model-run test of the clients.

**Symptom.** At 1.5 Mbit/s with a timeout of 10 s, a subscriber 200 small blocks behind fails without a block.

**Cause.** `GetChanges` returns about 2 MiB of a backlog. Both clients limit the duration of the whole call, although bytes arrive.

**Status.** No fix was attempted yet. One needs a size limit in the request, which the clients lower after a timeout.

**Test.** `test_subscriber_with_a_backlog_gets_small_blocks_over_a_slow_link` is expected to fail.
