# F36: the feed gave a final error while the replica with the block was down

- **Found by** a model-run test of the clients.
- **Symptom.** The feed raised `invalid_request`, and later returned the block.
- **Cause.** At its timeout, each client raised any refusal that it had seen.
- **Fix.** A refusal of a block is final only if every replica of the partition gave one. Otherwise the error
  is the retryable timeout. A denial of the credentials stays final.
- **Tests.** `feed_passes_a_silent_replica_and_takes_its_silence_for_no_refusal`, and the Python test of the
  same name.
- **Cost.** None.
