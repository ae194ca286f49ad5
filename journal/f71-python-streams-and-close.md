# F71: Python's streams blocked other calls, and outlived `close`

- **Found by** a model-run test of the clients.
- **Symptom.** 256 result streams blocked every other call. With a timeout of 5 s, one paused replica ended
  the feed. `close` did not end the feed. By reading: an idle `submit_blocks` did not end either, and after
  its generator was closed, its thread took one more block and dropped it.
- **Cause.** All calls shared one connection of 256 streams. One call could take the feed's whole timeout. The
  feed and the submitter did not know of `close`.
- **Fix.** Result streams have their own connections, 128 on each; Rust's waiting calls have one. Both feeds
  ask every replica before they time out. `close` ends every channel and submitter. A thread inside the
  caller's `next` cannot be interrupted, so its block is kept for that client's next `submit_blocks` on the
  same iterator.
- **Tests.** `test_open_result_streams_block_neither_other_calls_nor_each_other`,
  `waiting_result_streams_block_no_other_call`, `test_close_ends_a_waiting_feed_and_an_idle_submitter`,
  `test_block_that_arrives_after_a_generator_is_closed_goes_to_the_next_one`, and those of F36.
- **Cost.** One more connection. If all replicas are silent, a feed with a short timeout fails after one
  timeout for each replica.

## A generator's late block (open)

Pipelining must call `next` for block N + 1 before block N has its result, and the caller can end the call at that result.
So a `next` can be pending at the end, and only interrupting it would leave the block in its source. Both ways that Python has
were tried. `close` raises "generator already executing". An asynchronous exception (`PyThreadState_SetAsyncExc`) is raised only
once the wait returns: over a `queue.Queue` it left the block but finished the caller's generator, and over a
`queue.SimpleQueue` it dropped the block, which the current code keeps. Reading only while no result is pending would end
pipelining. `test_ended_submitter_takes_no_block_from_a_generator` is expected to fail.

No fix keeps the interface. Take a generator that yields block 1, and yields block 2 either at once or never; the caller cannot tell which without calling `next`. Pipelining requires that call before block 1 has its
result, and `submit_blocks` must yield that result even while the call waits. The caller may then close it. A generator's frame belongs to the thread that runs it, and what it does after its wait, such as removing
an item from a queue, is the caller's code. So a client can have only two of pipelining, results beside a waiting generator, and no `next` after its end. `max_pending_blocks=1` does not avoid it, because the next read starts when a result arrives.
