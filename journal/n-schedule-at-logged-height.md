# A schedule at a logged height made replicas exit

- **Found by** a model-run test of the core. Block 11 was logged but uncommitted, and `update` accepted `1,2@11`. The replicas restarted by themselves and exited with status 78.
- **Cause.** `update` and the height limit compared with the committed height, but a start compares with the logged one.
- **Fix.** `update` and `wait` compare up to the highest logged height that the coordinator knows. A node refuses a limit at any block that a message has named, and reports a
  reload failure. A refused file now leaves the previous limit in force; before, it let the node pass a published change under the old rules.
- **Rejected.** Refusing only at replicas that have logged the block: in a shared directory, the shards and coordinators would then restart with a schedule that `update` refuses.
- **Tests.** `limit_at_an_uncommitted_block_is_refused` and `refused_limit_keeps_the_previous_one`. No test in the project covers the check of `update` at a logged height.
- **Cost.** `update` does not see a block that is executing and not yet logged. The nodes refuse that schedule, and `wait` fails.

## A file that arrives just as its first changed block starts

Each node decides alone, so some accept that file and restart, and others refuse it. The block commits under one schedule, and no result is wrong for that schedule.

- **Fixed.** If the new schedule won, each node that had refused it exited with status 78, although a restart would have cured it. A node now remembers a refused file, and restarts once the chain has committed under other rules than its own.
  `refused_limit_restarts_the_node_once_the_chain_commits_under_other_rules` tests that decision, but no test runs the race on processes.
- **Open.** A replica that has logged the block under the old rules cannot start with the file, and if the old schedule won, neither can any other node. `replica_that_restarts_with_a_late_schedule_exits_until_the_file_is_corrected` shows the exit.

| option | verdict |
|---|---|
| Start with the stored schedule, and report a reload failure | The same files result if the validators have agreed on the new schedule, and this cluster has executed the block wrongly. It would then acknowledge further wrong roots after the operator has installed the right schedule. |
| Drop the logged block | A replica cannot know that it was not acknowledged. |
| Let `update` reserve the height at the leader, in the membership record | It would remove the race: no block passes the height until a majority has the file. It needs a new stored form, a way to cancel a reservation that is never published, and a running cluster for each edit. Not built. |
