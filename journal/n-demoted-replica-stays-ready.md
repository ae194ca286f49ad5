# A demoted replica stays ready

- **Open.** Found by a model-run test of the core, on the release program of `71430b70`. No fix has been tried.
- **Symptom.** A replica whose disk hangs, or that is cut off, is demoted. 10 s and 20 blocks later, `/readyz` answers 200 and the gRPC health service `SERVING`. A rolling restart that trusts this stops a second replica.
- **Cause.** `Replica::is_ready` (`crates/state-service/src/replica.rs`) reads only the durable record, which such a replica cannot replace.
- **Suggested fix.** Also use the leader's later record, `is_stalled` and the expired lease.
- **Test.** `tests/known_issues/scripts/history/demoted_replica_with_hung_disk_stays_ready.py`: 3 of 3 runs, also with `--cut`; its control 0 of 2.
