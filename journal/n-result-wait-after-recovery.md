# After a recovery, a wait for a result ended with `not_committed`

- **Found by** a model-run test of the clients.
- **Symptom.** A coordinator that was paused during `kiroa recover --accept-data-loss` and later led again ended
  `StreamResults` with a final error at a given-up height.
- **Cause.** Its API server kept the old committed height, which only a waiter above that height refreshed.
- **Fix.** The machine's `not_committed` lowers that height, and the call waits again.
- **Test.** `coordinator_that_outlives_a_recovery_waits_for_a_given_up_height`.
- **Cost.** One more query after such a recovery.

## Interleaved blocks

- **Found by** a model-run test of the core.
- **Symptom.** That coordinator also committed an interleaved block on the rival of a parent that it had just refused.
- **Cause.** The sequencer kept the old committed height too, and recorded no hash below it.
- **Fix.** Each interleaved block reads the machine's height on arrival. If that has fallen, the sequencer starts again.
- **Test.** The end of the same one.
- **Cost.** One status request to the machine for each interleaved block; its effect on throughput was not measured.
