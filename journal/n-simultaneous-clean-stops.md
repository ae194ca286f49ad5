# Two replicas that stopped together both got no token

- **Found by** a model's review of [the survey of voters](n-stop-before-failure-is-noticed.md), and shown in the simulator.
- **Symptom.** Two of three replicas got SIGTERM within one round trip. One started again, and commits waited for the other.
- **Cause.** Each confirmed its vote to the other, although it was about to stop.
- **Fix.** A stopping replica confirms its vote only to a lower index that it has not counted, and then never counts that peer.
  So one of the two stops second, and waits for a token.
- **Test.** `second_of_two_replicas_that_stop_together_restarts_cleanly`, which fails without the fix.
- **Cost.** The second stop lasts until the leader notices the first, or 2 s. As after two separate stops, the first replica has
  no token, so it cannot restore the quorum alone.
