# F21: a repeated submitter waited for its own stall

- **Found by** model-run tests of the clients and of recorded histories.
- **Symptom.** After Ctrl-C between a manifest and its uploads, every later `kiroa submit`, `replay` and
  `submit_blocks` timed out without sending a block.
- **Cause.** They waited for a status without a problem. The status was `stalled`, and only their
  resubmission could end that.
- **Fix.** `prepare_uploads`, `replay` and `submit_blocks` wait only for an active coordinator.
  `wait_until_ready` accepts `stalled` in both clients, because programs call it before they submit, as the
  Python README does; that covers `bench`, `feed` and `agreement`. `kiroa status` still fails on a stall.
- **Tests.** `submit_and_replay_complete_the_block_of_an_interrupted_submitter`,
  `test_new_client_completes_the_block_of_an_interrupted_submitter`.
- **Cost.** A submitter that starts before the shards do may send its first blocks whole.
