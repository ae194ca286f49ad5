# During a rebuild, the gateway serves old balances

- **Found by** a model-run test of the clients and connectors.
- **Symptom.** While the sequencer replayed `blocks.bin`, an account had the balance 0 instead of 500, and a committed payment had no proof.
- **Cause.** The gateway took the cluster's height at its start for the highest one that was ever reported. A rebuilt or restored cluster is still below that.
- **Fix.** It also waits for the last complete block of the block file.
- **Rejected.** Exempting the last block, which may never have committed: in a rebuild it has.
- **Test.** `gateway_answers_nothing_until_a_rebuild_has_every_block`.
- **Cost.** A gateway that starts while a logged block cannot commit answers 503 until it does, [unless the cluster is halted](n-gateway-start-regressions.md). A start reads the file's block prefixes once more.
