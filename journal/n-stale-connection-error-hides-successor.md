# A stale connection error hid the leader's successor

**Found by.** Model-run repeats of the Python tests.

**Symptom.** `get_status` returned a cut-off leader's status although its successor ran, in 5 of 56 runs.

**Cause.** The successor's channel still reported a refused connection from before its start.

**Fix.** That poll waits for the connection. If the leader has no quorum and another coordinator is down, `get_status` takes up to 2 s.

**Test.** `test_status_comes_from_the_higher_of_two_active_epochs` passed 56 of 56 runs.
