# Both feeds took a dropped connection for a silent peer

**Found by.** A model-run test of the clients.

**Symptom.** When proxies discarded the data of idle connections to both voting peers, as a firewall does, 5 of 8 Rust streams returned a given-up block. Python did so in the middle of a stream.

**Cause.** The check spent its 5 s on the old connection, which pings close only later.

**Fix.** A peer that has not answered after 1 s is also asked on a new connection. The first call stays pending, and a failure of the second does not end the wait.

**Tests.** `peers_whose_connections_are_silent_are_asked_on_new_ones`, `test_peers_whose_channels_fail_are_asked_on_new_connections`.

**Cost.** One more connection to each pending peer of a check that takes over 1 s. Until pings close a dropped connection, a check that needs it takes 1 s.
