# F79: the upgrade waited for a log line that might never come

**Found by.** A model-run test of operations.

**Symptom.** A script that followed the manual hung at a replica that already voted.

**Cause.** A replica that returns by its tokens is not admitted by the leader, and logs another line.

**Fix.** The procedure names both lines. They are the only two transitions to voting.

**Tests.** `restarted_replica_logs_a_line_that_the_upgrade_procedure_names`, which reads the lines from the manual.

**Cost.** None.
