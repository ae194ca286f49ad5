# Many feeders are slow at a low descriptor limit

**Found by** a model-run test of the API limits.

**How it showed.** With a hard limit of 1,024, 40 feeders needed over 70 s instead of 2 s. The fix of F42 introduced this, and stays because the node used to exit.

**Cause.** That limit leaves 64 connections with calls to each role.

**Fix.** Open; none was tried yet.

**Test.** `tests/known_issues/scripts/history/feeders_are_slow_at_descriptor_limit.py`, expected to fail.
