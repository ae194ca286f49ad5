# A running client used a restored host although it had the current `cluster.toml`

- **Found by** a model-run test of the operator's tools, as a gap in [the check of the clients](k-restored-host.md).
- **Symptom.** A standby submitter had found its leader and acknowledged no later block. That host was restored from before an increase of the replicas, and the client got another block acknowledged at height 11 of 30. Both libraries did that.
- **Cause.** The check ran only in status polls. The channel of a cached leader reconnects to the new process without one.
- **Fix.** Every call to a coordinator has the header `kiroa-min-tolerance`. If it names a later increase than the coordinator's own file has, the coordinator applies the clients' check to its records before it handles the call.
- **Rejected.**
  - Dropping the cached leader at each reconnection: gRPC reconnects without telling Python.
  - Comparing only the two files: a coordinator with an old file can lead current records safely, and would then serve nobody.
  - Naming the cached epoch: the restored host can elect the same one again.
- **Tests.** `p3_client_that_has_cached_the_leader_refuses_it_after_the_restore_of_its_host`, and `test_client_refuses_a_leader_from_before_an_increase_of_the_tolerance` with a cached leader.
- **Cost.** One header. While a client has the last revision of an increase and the coordinator does not, each call also takes a status query.
- **What remains.** A restored host that runs `71430b70` ignores the header, so only the polls check it.
