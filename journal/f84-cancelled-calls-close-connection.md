# F84: over 256 cancelled calls to a paused node closed their connection

- **Found by** a model-run test of library assumptions.
- **Symptom.** After 600 calls had passed their deadline, the resumed node sent `too_many_resets`.
- **Cause.** The bound was the limit on concurrent streams, but a cancelled call frees its stream at the
  client.
- **Fix.** The bound is 65,536 for admin clients and 2,048 for query clients. One must remain, because the
  HTTP/2 library keeps each such stream until the server accepts it. The limits table states it.
- **Tests.** `cancelled_calls_do_not_close_their_connection`, raised from 200 to 5,000 calls.
- **Cost.** A connection can briefly hold that many streams.
