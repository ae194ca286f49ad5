# F101: a delayed serial job committed a wrong root

**Found by** a model-run test of earlier leads, which paused one thread of the release program.

**How it showed.** A backup executor's job for block 2 was delayed. The chain left that shard, and returned with block 3 after the first executor had crashed. The job ended between
two requests of block 3, whose last request then executed on block 2's cells. The cluster acknowledged a wrong root, with default settings and no error.

**Cause.** `SerialHost::handle_completion` gave the job's executor to whichever chain had its key, `(epoch, chain id)`. The fence protects the state of attempts, but a chain's state
outlives its attempts and is kept beside the fence. A shard's heartbeats list only the attempts in which it takes part, so one key can be removed and created again.

**Fix.** Each hosted chain has an instance id that no later one gets, and a completion names only that. A stale completion is dropped whole, with its replies. The host asserts that
the chain has lent its executor for the completion's block, and the executor refuses a request for another block than its own.

| option | verdict |
|---|---|
| Keep a retired chain until its job has ended | A hung job would then block the chain's return to that shard. |
| Only compare the block in the executor | The right executor would still be replaced, and the block retried. Rivals can also share a context. |
| **An instance id** | One integer, and no cost on the block's path. |

**Tests.** `p1_job_of_a_chain_that_left_the_shard_does_not_reach_the_chain_after_its_return` gave a wrong output before the fix. The simulator never delayed one job by more than
200 ms, so it could not reach the case. Three of ten phases with faults now delay 0.2 to 8% of single jobs by up to 3 s. With completions matched by key again,
`serial_job_that_outlasts_its_chain_on_a_backup_shard_changes_no_result` failed the assertion at its 196th seed.

**Wrong guess.** Phases that require progress during their faults first got long jobs too, and 8 of 3,750 seeds stalled. In the three that were traced, one replica was down for good and another restarted
without a verified majority. Those phases give the leader 1.5 s to demote the first, which a job of 3 s exceeds; that wait is inherent. Long jobs are now drawn only where progress is required after the faults.
