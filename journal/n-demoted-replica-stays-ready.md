# A demoted replica stayed ready

- **Found by** a model-run test of the core, on the release program of `71430b70`.
- **Symptom.** A replica whose disk hung, or that was cut off, was demoted. 10 s later `/readyz` answered 200 and the gRPC health service `SERVING`. A rolling restart that trusted this stopped a second replica.
- **Cause.** `Replica::is_ready` read only the durable record, which such a replica cannot replace.
- **Fix.** It also needs a current lease, no overdue log write, and a vote in the leader's latest record. The first two fail before the 2 s of a demotion.
- **Test.** `replica_is_not_ready_while_it_could_not_log_its_demotion`.
- **Cost.** No voter is ready while there is no leader, because it cannot tell that from being cut off.
