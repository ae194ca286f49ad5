# A subscriber with a backlog got no block over a slow link

**Found by.** A model-run test of the clients.

**Symptom.** At 1.5 Mbit/s with a timeout of 10 s, a subscriber 200 small blocks behind failed without a block.

**Cause.** `GetChanges` returned about 2 MiB of a backlog, and at least one whole block. Both clients limit the duration of the whole call, although bytes arrive.

**Fix.** The request has `max_bytes`, and a larger block comes in fragments. The clients begin at 16 KiB, and raise the limit to what the last answer's rate carries in a third of the timeout. A failed call resets it, and a fragment restarts the timeout.

**Rejected.** Lowering the limit only after a timeout: the bytes of the cancelled answer still occupy the link.

**Tests.** `feed_returns_a_block_whose_transfer_outlasts_the_timeout`, `test_subscriber_with_a_backlog_gets_blocks_over_a_slow_link`, `fragments_of_different_blocks_are_not_joined`.

**Cost.** About two more round trips at the start and after a failure.
