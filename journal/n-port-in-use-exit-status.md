# A replacement shard exited with a status that systemd never restarts

**Found by.** A model-run test of the operator's procedures.

**Symptom.** A shard that was added just after a removal exited with 78, because the removed one still had the port.

**Cause.** Every start error had status 78, also those that pass by themselves.

**Fix.** A failure to listen, unless it is not permitted, and a lack of threads or descriptors give status 75, which the
units restart. `kiroa up` still exits if a node's first start fails so.

**Tests.** `unit_restarts_a_node_whose_port_is_in_use`.

**Cost.** A unit whose port stays in use restarts every 2 s.
