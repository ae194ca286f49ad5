# An admission waits for a dropped version while a replica is down

- **Found by** reading, as the same mistake as a client's read of an expired version.
- **Symptom.** A mempool that lagged behind the retained versions failed each admission with a timeout, even after it had caught up.
- **Cause.** It moved to a later version only after `not_retained`. While one replica is silent the answer is `partition_unavailable`, which the client retries.
- **Fix.** It also abandons a check once the pool is too far beyond that version to use the result.
- **Test.** `admission_follows_the_mempool_past_a_dropped_version_while_a_replica_is_down`.
