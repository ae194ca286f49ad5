# A cancelled stream delayed the resubmission of its blocks

- **Found by** a model's review of admission.
- **Symptom.** After streams with 256 MiB of pending requests were cancelled, no block reached the machine until their request
  timeout, not even the one that they waited for.
- **Cause.** A request holds its flow control permits until the machine answers, and the machine did not learn of the cancellation.
  A cancelled block that still waited for its turn also kept its buffer, and was then submitted.
- **Fix.** `CloseStream` follows the end of the response and answers the stream's pending requests. Accepted blocks stay final.
  A cancellation also ends the wait of a block that the machine does not have yet. The simulator counts those answers apart from
  the errors that a client sees, and its client no longer gets later results from a stream that it has closed.
- **Test.** `cancelled_streams_do_not_delay_a_resubmission`, which fails without the fix.
- **Cost.** None.
