# After a recovery, a wait for a result ended with `not_committed`

- **Found by** a model-run test of the clients.
- **Symptom.** A coordinator that was paused during `kiroa recover --accept-data-loss` and later led again ended
  `StreamResults` with a final error at a given-up height.
- **Cause.** Its API server kept the old committed height, which only a waiter above that height refreshed.
- **Fix.** The machine's `not_committed` lowers that height, and the call waits again.
- **Test.** `coordinator_that_outlives_a_recovery_waits_for_a_given_up_height`.
- **Cost.** One more query after such a recovery.
- **Not changed.** The order of interleaved blocks uses such a height too. By the code, an early block below it gets
  `height_gap`, which these streams retry, instead of waiting for its predecessor.
