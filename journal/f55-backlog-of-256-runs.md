# F55: a backlog of manifests with 256 runs stalled a healthy cluster

- **Found by** model-run tests of execution and stress.
- **Symptom.** With 112 such blocks pending, commits stopped, also after the load ended.
- **Cause.** 28,000 slices overflowed the link queues, which drop the oldest message, and the parked reads of
  later blocks displaced those of the lowest.
- **Fix.** The window holds at most 1,024 slices. Reads of a readable version have twice the limit of parked
  ones. A full queue keeps its partly sent message.
- **Tests.** `window_is_bounded_in_slices`, `p5_parked_reads_are_bounded_and_leave_with_their_attempt`,
  `full_queue_keeps_the_message_that_is_partly_sent`.
- **Cost.** Blocks of more than 9 runs get a shorter pipeline. Under a backlog the clients cut 4, unless blocks
  do not overlap.
