# Python's `submit_blocks` ignored `Queue.shutdown`

- **Found by** a model-run test of [the wait for a queue](n-late-block-after-failure.md).
- **Symptom.** On Python 3.13, the call waited without end on an empty queue that was shut down.
- **Cause.** The reader waited for an item before it called `get`. It also did so when it already held a kept block.
- **Fix.** It waits in neither case. The exit of the interpreter also no longer waits 2 s for a reader that has stopped running.
- **Tests.** `test_reader_waits_for_no_item_of_a_queue_that_is_shut_down`,
  `test_kept_block_waits_for_no_further_item_of_its_queue`, `test_exit_does_not_wait_for_the_reader_of_an_open_submitter`.
- **Cost.** None.
