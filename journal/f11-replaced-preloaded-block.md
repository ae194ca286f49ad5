# F11: a rival replaced a final preloaded block

- **Found by** model-run tests of execution and of recorded histories.
- **Symptom.** 5 s after `batch_unavailable`, any rival took the height, even a proposal.
- **Cause.** The rule for manifests without runs used a function that also reported missing batches, and
  `Speculate` shared it.
- **Fix.** Only a final rival replaces a block, and only a manifest.
- **Tests.** `no_rival_replaces_a_final_block_that_lacks_a_preloaded_batch`,
  `proposal_replaces_no_final_manifest`.
- **Cost.** None.
