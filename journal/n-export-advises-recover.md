# A refused export advised a command without effect

**Found by.** A model-run test of the operator's procedures.

**Symptom.** Beside restarted replicas and without a coordinator, the export advised `kiroa recover`, which changed nothing.

**Cause.** `recover` trusts disks only if a partition has no quorum. Here an election needed only a coordinator.

**Fix.** The error and the manual advise a coordinator, and `recover` only if a partition then has no quorum. Trusting disks that
an election can verify would be less safe. The error for a partition without any voter, such as a restarted sole replica, has the same advice.

**Tests.** `export_is_refused_below_the_height_of_a_restarted_replica` and
`export_of_restarted_sole_replicas_advises_a_coordinator_and_succeeds_with_one` follow the advice.

**Cost.** None.
