# A block followed a final block whose copy on its stream named another parent

- **Found by** a model-run test of the clients.
- **Symptom.** A stream's block 2 got `unknown_version` for its `parent_lineage`, but its block 3 committed.
- **Cause.** If the same block was already final, its parent was compared only at the commit, after its successors were accepted.
- **Fix.** Admission compares `parent_lineage` with the final block's base version.
- **Test.** `no_block_follows_a_copy_of_a_final_block_that_names_another_parent`.
- **Cost.** None.
