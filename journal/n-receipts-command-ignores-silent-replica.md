# `kiroa receipts` reported retained receipts as gone

**Found by.** A model-run test of the clients.

**Symptom.** While the only replica that retained a height was down, the command said `no longer retained`.

**Cause.** It did not set [`is_every_replica_required`](n-stream-reports-retained-receipts-as-gone.md).

**Fix.** It confirms missing receipts with the result stream, which does.

**Test.** `test_receipts_command_takes_the_silence_of_a_replica_for_no_refusal`.

**Cost.** While a replica of partition 0 is down, a height that really is too old fails only at the timeout.
