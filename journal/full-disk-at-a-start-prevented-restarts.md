# A full disk at a start kept the unit from restarting its node

**Found by** a model-run test of the operator's tools.

**Symptom.** A node that could not create `data/NAME` on a full volume exited with status 78. So did one that got a single `EIO` while it
read or wrote the files of a move or its revocations.

**Cause.** Only a full disk in a `ConfigError` gave status 75.

**Fix.** A full disk and `EIO` give status 75 from the cluster directory, the load of the genesis, the lock of the data directory and the check of the inventory.

**Tests.** `unit_restarts_a_node_whose_disk_is_full_or_fails_at_its_start`, `unit_restarts_a_node_whose_disk_fails_while_it_loads_the_genesis`.

**Cost.** A unit keeps restarting a node whose device has failed for good.
