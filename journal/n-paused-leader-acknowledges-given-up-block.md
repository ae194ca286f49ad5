# A resumed leader could acknowledge a given-up block to a later request

- **Found by** a model's reading of `23370f6`, and shown in a test of the coordinator's requests, not on processes.
- **Symptom.** A leader is paused while the statuses that commit a block are in transit, and `kiroa recover --accept-data-loss` gives that block up. The leader resumes and reads a resubmission, `Finalize` or `GetResult` from after the recovery before those statuses. It then returned the block's result.
- **Cause.** Only heights that were committed when the request arrived needed a confirmation of the epoch.
- **Fix.** Every height that was final then needs one.
- **Test.** `request_for_a_block_that_was_already_final_needs_a_confirmation`.
- **Cost.** A repeated request for a pending block can take one more heartbeat round.

The request that made the block final still gets its result. It began before the recovery, and the block was durable on every majority. Its answer equals one that was sent before the recovery and delayed in the network, which no check can prevent. The same holds for a query whose confirmation precedes a recovery.
