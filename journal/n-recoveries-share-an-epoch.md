# Two recoveries led the same epoch

**Found by** a model-run test of [the fix for given-up blocks](n-given-up-blocks-return.md).

**How it showed.** A cluster was recovered on A and C and committed blocks. It was then recovered on B and an old copy of A, and committed others. When C returned, commits stopped with `divergence`. The feed could also return the blocks of C. A model-run test of the operator's tools also showed a loss: if all nodes restarted with C just after a new block was acknowledged, the election adopted the blocks of C, and replaced that block without an error.

**Cause.** A recovery led an epoch 2^32 above its logs. Epochs thus counted the recoveries of one history, and the given-up history had as many or more.

**Fix.** No node of the second recovery knows of the first, so only time orders them. A recovery's epoch is now also at least the coordinator's wall clock, at 2^33 a second since 2025. That holds even if the replicas had promised the earlier epoch. The candidate adopts nothing until its clock is 2^31 above its epoch, so recoveries in quick succession cannot get ahead of the clock. Any higher epoch is valid in an election, and the step above the logs remains, so a wrong clock affects no cluster with one history.

**Rejected.** Ignoring a replica whose recovery a voting majority has not promised. No majority votes after a restart, and after a restore of old disks that replica can be the only one with acknowledged blocks.

**Tests.** `replica_with_given_up_blocks_of_earlier_recoveries_exits_and_the_cluster_continues`, `recovery_supersedes_earlier_recoveries_that_none_of_its_logs_has_recorded`, `recovery_with_a_wrong_clock_completes_and_supersedes_its_own_logs`. The simulator's wall clocks differ by up to 1,000 s.

A [wrong clock](n-wrong-clock-orders-recoveries.md) needed a further rule.

**Cost.** Such an election takes 250 to 500 ms longer. Epochs after it exceed 2^53, so a reader that converts them to floating point loses the coordinator's id.
