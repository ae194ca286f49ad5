# A resubmission removed the parent check of a client's next block

- **Found by** a model-run test of the clients, as a lead, and then reproduced.
- **Symptom.** A client committed blocks 1 and 2, and resubmitted block 1. After a data loss, its block 3 was accepted on another chain.
- **Cause.** Both libraries remembered only their last result as the expected parent.
- **Fix.** They also remember the highest one.
- **Tests.** `resubmission_of_an_older_block_keeps_the_parent_of_the_next_one`,
  `test_neither_a_result_stream_nor_a_resubmitter_continues_on_another_chain`.
- **Cost.** None.
