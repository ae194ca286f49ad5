# F34: a refused oversized block kept its height

- **Found by** a model-run test of execution.
- **Symptom.** After `invalid_request` for a preloaded block, a valid one got `conflicting_block`, and the
  status stayed `stalled`.
- **Cause.** The refusal left the session final.
- **Fix.** Once the blocks below it have committed, the epoch ends. Until then a rival gets the retryable
  `stalled`. A refused proposal is dropped with its descendants.
- **Tests.** `preloaded_block_above_the_limit_is_refused_and_frees_its_height`.
- **Cost.** One election for each such block.
