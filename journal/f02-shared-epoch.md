# F2: two processes of a moved coordinator led one epoch

**Found by.** A model-run test of leads in the core.

**Symptom.** The old process had chosen an epoch when its host stopped, and its successor chose the same. Both logged
a block at one height, and the next election dropped the acknowledged one.

**Cause.** A promise named only the epoch, so each process counted the other's promises.

**Fix.** A replica reports the incarnation that first obtained its promise, or that leads the epoch, or none after a
restart. A candidate that sees another value for its epoch steps down before it counts that status. It treats a known
other process like any rival, and waits for the lease to expire.

**Tests.** `p3_old_and_new_process_of_a_moved_coordinator_never_lead_the_same_epoch`. The simulator checks in every
run that one process leads an epoch.

**Cost.** Nine bytes in each status (protocol 5). A replica that restarts during an election causes one more election.
