# Replacing the leader's key deposed it

- **Found by** a model-run test of the clients: 27 elections in 68 replacements.
- **Cause.** The revocation closes the client's connection, and one failed poll counted as a lost leader. A proxy that closes a connection had the same effect.
- **Fix.** Both libraries report a leader only if the poll on a new connection fails too, or after 250 ms of silence.
- **Cost.** Rust repeats the poll at once. Python reports a killed leader 25 ms later.
- **Wrong guess.** The first test closed the connections to both coordinators, and passed without the fix: the standby's poll failed too.
- **Second wrong guess.** A repetition on the same channel still caused 2 elections in 30 replacements: it could reach the closing connection.
- **Tests.** `closed_connection_does_not_depose_the_leader`, `test_closed_connection_is_not_reported_as_a_lost_leader`.
