# The last address of a name decided whether a node was stopped

- **Found by** a model-run test of the operator's tools. `71430b70` has it too.
- **Symptom.** A host name had an IPv4 and an IPv6 address, on a network without an IPv6 route. A stopped shard counted as silent, so an election with an empty voter waited, and `kiroa recover` demanded `--accept-data-loss`.
- **Cause.** `TcpStream::connect` returns the error of the last address only, and the resolver sorts an unroutable one last. Conversely, a refusal at the last address hid a host that did not answer at the first.
- **Fix.** Every address is probed. A node is stopped if one refuses, and each other refuses or has no route.
- **Limit.** An address that drops packets makes the node silent, which is the safe verdict.
- **Test.** `order_of_the_addresses_does_not_decide_whether_a_node_is_stopped`. It covers the verdict alone, because two addresses for a name need a private `/etc/hosts`.
