# A moved node was restarted on its old host with the new key

**Found by.** A model-run test of the operator's procedures.

**Symptom.** `kiroa up` ran from the directory with every host's keys. It restarted a moved replica on the old host,
and acknowledged blocks were lost. After the last local node moved, it started all nodes of the other host.

**Cause.** A moved node exited with 1, and `up` restarted it before it had read the change. `up` took the only host
with keys for its own.

**Fix.** `up` reads the directory between an exit and the restart, and kills a node whose address changes. A node that
moves to another host exits with 78. A sole host is selected without a check only if the directory has no bundle of
another. A node that is started by hand on the wrong host has [its own check](n-node-on-another-host.md).
The manual's `rsync` also skipped changes within one second, and now has `--checksum`.

**Tests.** `node_that_moves_to_another_host_asks_for_no_restart`,
`up_restarts_a_moved_node_only_if_it_is_still_local`,
`host_whose_last_node_moved_away_selects_no_node_of_the_remaining_host`.

**Cost.** After a move to another name of the same machine, a unit must be started by hand.
