# A Rust call got the connection error of a cancelled call

**Found by.** A model-run review, after a stale connection error in Python.

**Symptom.** A call to a reachable node failed at once. By reading, that could hide a successor from `wait_for_leader`, or a voting peer from the feed.

**Cause.** When its call is cancelled, a channel keeps the connection attempt, and gives its result to the next call.

**Fix.** An attempt runs in a task. It is repeated if its error is over 50 ms old, or its unused connection over 3 s.

**Tests.** `call_does_not_get_the_connection_error_of_a_cancelled_call`.

**Cost.** One task for each attempt.
