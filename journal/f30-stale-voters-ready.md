# F30: the status stayed ready while every voter was below the committed height

**Found by.** A model-run test of the operator's tools.

**Symptom.** After `recover` trusted two old disks under a running leader, `status` succeeded and blocks timed out.

**Cause.** A partition counted as available with any majority of voters in the epoch.

**Fix.** One responsive replica must also hold the leader's watermark. The error names both heights. It is retryable
while a replica is silent, and `stale_partition` once all answer.

**Test.** `status_fails_while_every_replica_is_below_the_leaders_height`. Since `eae50e26`, `recover` starts a new history and cannot make old disks vote
in the leader's. `recover_gives_up_the_blocks_of_a_running_leader_only_with_its_flag` has the original trigger.

**Cost.** None.
