# Under overload almost every query timed out

**Found by** a model-run test of the API limits.

**How it showed.** Two clients with 60 open calls each got no answer in 13 s. The fix of F82 had introduced this.

**Cause.** The head of the queue got its turn with almost none of its timeout left.

**Fix.** A query gets `busy` if it has no turn after three quarters of the timeout.

**Test.** `query_whose_turn_would_come_too_late_to_run_gets_busy`.
