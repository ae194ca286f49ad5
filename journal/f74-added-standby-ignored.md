# F74: the Rust client ignored a standby that was added later

- **Found by** a model-run test of operations.
- **Symptom.** A failover took 5 s instead of 0.3 s.
- **Cause.** The client read the coordinator count of its start.
- **Fix.** It polls whenever its directory lists a coordinator other than the leader. Python already did.
- **Tests.** `client_polls_a_standby_that_was_added_after_its_start`.
- **Cost.** None.
