# The Python client raised an outdated final error

- **Found by** a model-run test of the clients.
- **Symptom.** A call on a repaired cluster raised `stale_partition` without contacting a node.
- **Cause.** The answer of each coordinator was stored without a time, and one call consumed only one.
- **Fix.** A search for the leader raises only the answers to polls that started during it. The Rust client stores no final errors.
- **Tests.** `test_final_error_of_an_earlier_poll_is_not_raised_after_the_repair`.
- **Cost.** A final error can take one more poll.
