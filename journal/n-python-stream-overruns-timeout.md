# Python's `stream_results` overran its timeout

- **Found by** a model-run reading of the clients.
- **Symptom.** Beside a paused coordinator, the stream raised no error at its timeout.
- **Cause.** Only gRPC's keepalive ended the call, and the timeout began after that.
- **Fix.** A waiting stream polls even a sole coordinator, and its timeout counts from the first poll that fails or finds
  the leader inactive.
- **Test.** `test_stream_times_out_only_while_its_coordinator_is_silent`.
- **Cost.** Four status calls a second for each client with a waiting stream. A silent leader shows after 2 s at the earliest.
