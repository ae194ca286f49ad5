# Python's ping times out behind a block

**Found by.** A model-run test of the clients.

**Symptom.** Through a proxy of 1.2 Mbit/s, a whole block that needs 24 s timed out after 60 s.

**Cause.** `23370f6` shortened the ping timeout to 15 s, so that a stalled connection is replaced. The ping queues behind the block in the proxy.

**State.** Open. Rust gives its bulk connections a longer ping timeout; this was not tried in Python.

**Test.** `test_python_commits_a_whole_block_that_takes_half_its_timeout` is expected to fail.
