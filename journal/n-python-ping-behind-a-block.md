# A client's ping timed out behind a block

**Found by.** A model-run test of the clients.

**Symptom.** Through a proxy of 1.2 Mbit/s, a whole block that needs 24 s timed out after 60 s in Python. The Rust client failed likewise.

**Cause.** Both close a connection whose ping has no answer for 15 s, to replace one that has stalled; Python since `23370f6`. A node let a client send 8 MiB of a request at once, the proxy buffered them, and the ping queued behind them.

**Fix.** A connection's request window starts at 256 KiB, and grows to at most four times the bytes that have arrived in one second.

**Rejected.** A longer ping timeout: a client cannot tell that queue from a stalled connection.

**Tests.** `test_python_commits_a_whole_block_that_takes_half_its_timeout`, `test_rust_commits_a_whole_block_that_takes_half_its_timeout`, `request_gets_the_largest_window_only_at_a_high_rate`.

**Cost.** A connection's first large request takes a few more round trips. The window does not shrink, so a connection whose link slows down can be replaced once. A ping still times out below about 20 kB/s, and can at higher rates behind [four or more concurrent large requests](n-concurrent-requests-delay-a-ping.md), which this fix made worse.
