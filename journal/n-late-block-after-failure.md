# The reader of a failed Python submitter took the caller's next block (partly fixed)

- **Found by** a model-run test of the clients.
- **Symptom.** After a timeout, `submit_blocks` with a new iterator over the same queue raised `ValueError` for a gap.
- **Cause.** The failed call's thread was still inside the caller's `next`, which nothing can interrupt. Its block was kept only for the same iterator.
- **Fix.** After a retryable failure, that block also fills a gap between two blocks of a later call of the client.
- **Remains.** With another iterator, the block is submitted only when its successor arrives, and only if the call has read its predecessor; and the old thread can take the queue's end marker. The client cannot know that two iterators share a queue. Reusing the iterator has none of these limits.
- **Tests.** `test_block_that_a_failed_submitter_takes_from_a_queue_fills_the_gap`.
- **Cost.** After such a failure, the error for a real gap can take 2 s.
