# Replaced Python channels repeated their failed handshakes

- **Found by** a model-run test of key rotations.
- **Symptom.** A node got a failed handshake every 200 ms from each channel that the client had replaced.
- **Cause.** Such a channel stays open for the threads that may hold it, and gRPC reconnects until a channel has been
  unused for 30 minutes.
- **Fix.** Every channel becomes idle after 10 s without a call, which ends its connection and its attempts.
- **Test.** `test_unused_channel_stops_repeating_a_failed_handshake`.
- **Cost.** The first call after such a pause needs a new handshake.
