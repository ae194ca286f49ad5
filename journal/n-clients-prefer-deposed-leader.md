# Clients took the status of a deposed leader

- **Found by** a model-run test of the clients.
- **Symptom.** `kiroa replay` refused valid files with a height gap while a deposed leader was cut off from the other nodes.
- **Cause.** Such a leader stays active, and both clients returned the status of the first active coordinator.
- **Fix.** After `partition_unavailable`, they poll the other coordinators and use the higher epoch. `replay` and `feed` start from a header that a quorum has confirmed.
- **Tests.** `status_comes_from_the_higher_of_two_active_epochs`, `test_status_comes_from_the_higher_of_two_active_epochs`, `test_replay_continues_from_the_height_of_the_successor`.
- **Cost.** Without a quorum, a status waits up to 2 s for a silent coordinator.
