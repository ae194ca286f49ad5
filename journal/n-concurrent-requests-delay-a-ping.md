# Concurrent large requests time out behind a slow proxy

**Found by.** A model-run test of the clients.

**Symptom.** Through a buffering proxy of 320 kB/s, eight concurrent Rust calls of `speculate_block` with 1.5 MB each all timed out after 60 s. In sequence they take 38 s. `cd02eef` made this worse: before it, the requests mostly finished in turn, and 6 of 40 failed.

**Cause.** Each stream gets a window for 2 to 4 s of the whole connection's rate. A ping queues behind all of them, so its timeout of 15 s closes the connection, and every request starts again.

**Rejected.** To divide the window among the streams, it must shrink when a stream opens, and many small requests would then throttle a block on a fast link. With a smaller connection window, an unread request would block the other streams. Without `cd02eef`, even one large block times out.

**Fix.** While the stream window is below its maximum, the connection's window is that window plus the unread bytes of all requests. It thus bounds the bytes in flight, and an unread request takes nothing from the others.

**Cost.** The concurrent requests of a new connection share 256 KiB until their first bytes have arrived.

**Tests.** `windows_of_concurrent_requests_drain_within_the_ping_timeout`, `unread_requests_leave_the_window_of_a_slow_connection_to_another`.
