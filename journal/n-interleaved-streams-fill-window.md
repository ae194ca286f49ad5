# Waiting interleaved streams fill their connection's window

- **Found by** a model-run test of the core.
- **Symptom.** With 16 unpaced streams on one connection, a late block 1 arrived only after the other 15 got `timeout`.
- **Cause.** The coordinator does not read a stream whose block waits. Each then holds 12 MiB of the connection's 128 MiB.
- **Open.** No fix was tried. A window for all 256 streams would permit 3 GiB of unread bytes on each connection, and a
  smaller one for each stream would limit the rate of a distant client. Nothing is lost, and the error is retryable.
- **Test.** `history/interleaved_streams_fill_connection_window.py`, expected to fail.
