# Waiting interleaved streams fill their connection's window

- **Found by** a model-run test of the core.
- **Symptom.** With 16 unpaced streams on one connection, a late block 1 arrived only after the other 15 got `timeout`.
- **Cause.** The coordinator does not read a stream whose block waits. Each then held 12 MiB of the connection's 128 MiB.
- **Fix.** An `admin` connection's window is the sum of those of its 256 streams, so no number of unread streams blocks another.
  HTTP/2 permits under 2 GiB, which leaves 8 MiB for each.
- **Tests.** `waiting_streams_block_no_other_call_on_their_connection` and `test_waiting_streams_do_not_hold_back_their_predecessor`
  fail with the earlier window. The latter is the first case, in which block 1 now takes 80 ms and all 16 streams commit.
- **Cost.** One stream carries 8 MiB in a round trip instead of 12. An unpaced `admin` client can make a coordinator buffer
  2 GiB on one connection, for which it needed 16 before.
