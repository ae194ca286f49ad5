# An unpaced stream of empty blocks closed its connection

**Found by** a model-run test of the core.

**How it showed.** At about 330,000 unread empty blocks from a plain gRPC client, the coordinator sent `GOAWAY too_many_data_frames`. Nothing was lost.

**Cause.** `h2` counts each buffered frame as at least 256 bytes, and allows half of the connection's window for that overhead. A stream's window of 32 MiB admitted twice as many frames.

**Failed attempt.** A window of 12 MiB covered one stream, but not two. A window of empty blocks has an overhead of over three times its size, so no useful size covers every number of streams.

**Fix.** Nodes serve HTTP/2 with `h2` directly. They take each frame at once, merge small ones, and return their flow control credit only when the service reads them. `hyper` cannot separate those two steps.

**Tests.** `flow_control_holds_back_a_stream_of_empty_blocks`, `flow_control_holds_back_two_streams_of_empty_blocks_on_one_connection` and `unread_small_frames_keep_their_credit_and_the_connection`.

**Cost.** Frames below 4 KiB are copied, and Kiroa has its own loop for a connection's requests. HTTP/2 responses have no `date` header.
