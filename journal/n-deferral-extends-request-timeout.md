# A deferred request outlasted its timeout

- **Found by** a sweep of the simulator: seeds 71004197 and 71008790.
- **Symptom.** With a stale partition, a coordinator answered after 2.55 s at a `request_timeout` of 2 s, and after 1.26 s at one of 0.5 s.
- **Cause.** The [confirmation of a refusal](n-refusal-outlasts-its-replica.md) defers a request for up to a response window. The timeout began only afterwards.
- **Fix.** The timeout counts from the arrival, and also ends the deferral. The problem is then unconfirmed, so the request fails with the retryable `Timeout`, and a status reports that as its problem.
- **Tests.** `deferral_counts_against_the_request_timeout`, `deferred_request_is_answered_at_its_request_timeout`, and both seeds in `deferred_requests_are_answered_within_the_request_timeout`.
- **Cost.** While a replica answers more slowly than `request_timeout` but within the response window, a stale partition shows as a timeout.
