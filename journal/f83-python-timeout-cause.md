# F83: the Python client's timeout omitted its cause

- **Found by** a model-run test of the clients.
- **Symptom.** Most timeouts said that the coordinator did not respond, although it refused every attempt.
- **Cause.** Finding the leader again erased the cause.
- **Fix.** The last refusal is kept apart, and is named if it occurred during the call.
- **Tests.** `test_timeout_names_the_refusal_of_the_coordinator`.
- **Cost.** None.
