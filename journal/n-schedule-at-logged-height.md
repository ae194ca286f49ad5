# A schedule at a logged height made replicas exit

- **Found by** a model-run test of the core. Block 11 was logged but uncommitted, and `update` accepted `1,2@11`. The replicas restarted by themselves and exited with status 78.
- **Cause.** `update` and the height limit compared with the committed height, but a start compares with the logged one.
- **Fix.** `update` and `wait` compare up to the highest logged height that the coordinator knows. A node refuses a limit at any block that a message has named, and reports a
  reload failure. A refused file now leaves the previous limit in force; before, it let the node pass a published change under the old rules.
- **Rejected.** Refusing only at replicas that have logged the block: in a shared directory, the shards and coordinators would then restart with a schedule that `update` refuses.
- **Tests.** `limit_at_an_uncommitted_block_is_refused` and `refused_limit_keeps_the_previous_one`. No test in the project covers the check of `update` at a logged height.
- **Cost.** `update` does not see a block that is executing and not yet logged. The nodes refuse that schedule, and `wait` fails.
- **Open.** A file that arrives just as its first changed block starts can be accepted by some nodes and refused by others. A replica that restarts with a refused file still exits.
