# K38: the restart test would have missed a proposal on a disk

- **Found by** a model-run review of the tests.
- **Symptom.** After a replica's restart, the test accepted a commit without a second execution, whatever its source.
- **Cause.** The count of executions cannot tell the shards' retained outputs from a logged proposal.
- **Fix.** After each restart and before `Finalize`, every replica's durable height must equal the committed height, and
  no file may contain a proposal's hash. That held.
- **Test.** `finalizing_after_a_restart_executes_the_block_again`.
