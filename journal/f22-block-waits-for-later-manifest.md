# F22: a complete block waited for a later manifest

- **Found by** model-run tests of execution, stress and recorded histories.
- **Symptom.** After a sender died with pending manifests, a client that sent one whole block at a time got only
  `timeout`.
- **Cause.** A plan waits for the summaries of the later blocks of its chain, and each retry built the same
  chain.
- **Fix.** A manifest whose last attempt lacked a summary starts its own chain.
- **Tests.** `retried_block_does_not_wait_for_later_manifests_without_runs`.
- **Cost.** After such a retry, the affected blocks do not overlap with their parents.
