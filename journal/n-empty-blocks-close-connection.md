# An unpaced stream of empty blocks closed its connection

**Found by** a model-run test of the core.

**How it showed.** At about 330,000 unread empty blocks from a plain gRPC client, the coordinator sent `GOAWAY too_many_data_frames`. Nothing was lost.

**Cause.** `h2` counts each buffered frame as at least 256 bytes, and allows half of the connection's window for that overhead. A stream's window of 32 MiB admitted twice as many frames.

**Fix.** A request's window is 12 MiB. `hyper` does not expose the budget itself.

**Test.** `flow_control_holds_back_a_stream_of_empty_blocks`.

**Cost.** One stream carries at most 12 MiB in a round trip, 4 GB/s at 3 ms. Two such streams on one connection, or a client that splits each empty block into several frames, still reach the budget and get a retryable error.

**Still open.** `flow_control_holds_back_two_streams_of_empty_blocks_on_one_connection` is marked `should_panic`. A connection's window of empty blocks has an overhead of over three times its size, and the budget is half of it, so no size of that window covers every number of streams. A window of 512 MiB passes this test, but quadruples the bytes that a connection can buffer.
