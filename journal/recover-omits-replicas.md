# `kiroa recover` did not name every replica that needs the operator

**Found by** model-run tests of recoveries and of the core.

| symptom | cause | fix | test |
|---|---|---|---|
| An empty replica completed its copy of the old history during the command, and then exited with status 78. | It was not detached, and the advice came from the first survey. | It is detached. It is left out of the advice only if it is detached and empty just before the publication. | `recovery_detaches_an_empty_replica_that_it_does_not_name` |
| After an interruption during a split, a repetition exited with 0. The children stayed detached, and the split never ended. | The command detaches both layouts, but checked one. | It checks both. | `recover_names_a_detached_child_of_a_split` |

Waiting until the empty replica is idle was rejected, because its hung disk would then block the recovery. The first test checks the detachment, and does not repeat the race.
