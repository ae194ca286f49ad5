# A resubmitted block moved a client to a rival chain

**Found by.** A model-run test of the clients.

**Symptom.** A client had committed block 5. After a data loss, a rival chain had an equal block 5. The client submitted 5 and 6, and 6 committed on that chain.

**Cause.** The result of 5 replaced the remembered lineage, and a pipelined block named no parent.

**Fix.** In both libraries, a resubmission of the highest block keeps its first lineage, and the next block names it even while the resubmission is pending. A different block at that height, or a finalized proposal, still selects its own chain: the caller has named it.

**Tests.** `resubmission_of_a_block_that_a_rival_chain_shares_keeps_the_parent_of_the_next_one`, `test_neither_a_result_stream_nor_a_resubmitter_continues_on_another_chain`.

**Cost.** None.
