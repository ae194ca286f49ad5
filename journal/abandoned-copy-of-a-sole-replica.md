# The abandoned copy of a sole replica acknowledged blocks

**Found by.** A model-run test of the operator's tools.

**Symptom.** The replica was moved from A to B and copied, and B failed before the first start. The operator moved it back and
confirmed A's directory. B returned with the first move's `cluster.toml`, a coordinator and a shard. They acknowledged five blocks
to a client with the current bundle, and those were lost. An old host whose read-only disk took no release marker can do the same.

**Cause.** The marker fences only the original directory. The error that offered the confirmation did not mention the copy. The
client knew the later move, but it checks only the certificates of the nodes that it calls.

**Fix.** Both client libraries send their directory's move counts with each poll for the leader, and a coordinator with a lower one
refuses. A client that loads a move polls again before it accepts another acknowledgement. The error and the manual require that no copy can start.

**Tests.** `client_uses_no_coordinator_that_lacks_a_move`, in Rust and in Python.

**Cost.** A client with the move waits until a coordinator has it too. That includes a client that uses the edited directory before the publication.

**What remains.** If the client lacks the move too, it and B receive exactly the messages of a run in which there was no second
move and the other hosts have failed. In that run they must commit. A cannot tell B from a destroyed host, so it refuses by
default and otherwise trusts the operator. `test_abandoned_copy_acknowledges_nothing_to_a_client_without_the_move` is expected to fail.
A node with the move that reaches B's coordinator could inform it, which would narrow this; that was not tried.
