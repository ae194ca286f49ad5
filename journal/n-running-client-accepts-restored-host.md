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

## A restored host that runs `71430b70`

- **Cause.** It ignores the header, so only the polls checked it. A whole host is restored with its program, so that is the likely case.
- **Fix.** A coordinator that has checked the header repeats it in the response. After a response without it, a client whose `min_tolerance` is above 0 polls that coordinator, and uses the response only if it leads with current records.
  A stream belongs to one process, so it needs one poll.
- **Rejected.** Sending the polled height as the acknowledged one misses a copy of exactly that height. A request that `71430b70` refuses would end the rolling upgrade.
- **Tests.** `p3_client_refuses_a_cached_leader_of_the_last_release_from_before_an_increase`, and the Python test above with that release.
- **Cost.** With replicas and a leader of `71430b70`, each unary call takes one more round trip. The restored host may still commit the block that the client refuses.
