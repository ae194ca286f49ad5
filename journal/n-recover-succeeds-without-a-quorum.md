# `kiroa recover` succeeded without a quorum just after a start

**Found by** the Python client's tests.

**How it showed.** Right after two replicas were started, `recover` trusted one, exited with 0, and the cluster took no blocks.

**Cause.** A replica that did not listen yet counted as lost, so the command prepared an export.

**Fix.** If too few disks remain while a coordinator answers, the command fails after it has trusted them. The procedure for an export runs no coordinator, and still exits with 0. Since a starting node looks like a stopped one, the command also waits up to 10 s for a majority of each partition.

**Tests.** `recover_of_a_minority_succeeds_only_while_no_coordinator_runs`, `recover_waits_for_a_starting_replica_that_completes_the_quorum`.

**Cost.** Preparing an export from a minority takes 10 s longer.
