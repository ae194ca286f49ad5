# The reader of a failed Python submitter took the caller's next block (partly fixed)

- **Found by** a model-run test of the clients.
- **Symptom.** After a timeout, `submit_blocks` with a new iterator over the same queue raised `ValueError` for a gap.
- **Cause.** The failed call's thread was still inside the caller's `next`, which nothing can interrupt. Its block was kept only for the same iterator.
- **Fix.** After a retryable failure, that block also fills a gap between two blocks of a later call of the client.
- **Second fix.** For `iter(queue.get, sentinel)` over a `queue.Queue`, the reader waits until the queue has an item before it calls `next`. An ending call interrupts that wait.
- **Remains.** A generator, or any other iterator that waits, still loses one item to the ended call; another iterator gets that block only once its successor arrives. No general fix exists: pipelining must call `next` before the last result arrives, a waiting source must delay neither a result nor an error, and Python cannot cancel a call on another thread. An asynchronous exception would end the caller's generator.
- **Tests.** `test_ended_submitter_leaves_later_blocks_in_its_queue`, `test_block_that_a_failed_submitter_takes_from_a_queue_fills_the_gap`.
- **Cost.** After such a failure, the error for a real gap can take 2 s.
