# A schedule that `update` refused stopped the coordinator

- **Found by** a model-run test of the core. `1,3@15` was written into a shared directory. `update` refused it, but the nodes loaded it. Near height 15 the coordinator restarted and exited with status 78.
- **Cause.** The reloader set the height limit without asking whether the program can start with the schedule.
- **Fix.** `Runtime::check_schedule`, which accepts everything by default. The ledger refuses what `Ledger::from_rules` refuses, and the node then reports a reload failure.
- **Rejected.** A field of `NodeOptions` would break programs that list its fields. The node's crate does not depend on the ledger.
- **Test.** `nodes_pass_the_height_of_an_unsupported_schedule`.
- **Open.** The log line `restarting the process` can be lost, because the restart does not wait for the log's queue.
