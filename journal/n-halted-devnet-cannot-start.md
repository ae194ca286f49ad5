# A halted devnet cannot start

- **Found by** a model-run test of the clients.
- **Symptom.** With `coordinator.halt_height`, the devnet exited, so nobody could query or export the halted cluster.
- **Cause.** The sequencer exited on `halted`, at each start once it had logged the next block, and the devnet gives up after ten such exits.
- **Fix.** The sequencer serves its mempool and repeats the block once a second.
- **Test.** `halted_devnet_serves_and_continues_when_its_coordinator_restarts_without_the_halt`.
