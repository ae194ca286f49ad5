# A running client uses a restored host although it has the current `cluster.toml`

- **Open.** Found by a model-run test of the operator's tools, as a gap in [the check of the clients](k-restored-host.md). No fix has been tried.
- **Symptom.** A standby submitter had found its leader and acknowledged no later block. That host was restored from before an increase of the replicas, and the client got another block acknowledged at height 11 of 30. Both libraries do that.
- **Cause.** `check_records` and `find_outdated_record` run only in status polls. `find_leader` returns the cached leader, and its channel reconnects to the new process without a poll.
- **Suggested fix,** untested. Send the bundle's revision and `min_tolerance` in each request's metadata, and let the leader refuse. Dropping the cached leader at each reconnection is simpler, but gRPC reconnects without telling Python.
- **Test.** `tests/known_issues/scripts/membership/running_client_accepts_restored_host.py`. Its option `--rust` uses `kiroa submit`, and is not run by CI.
