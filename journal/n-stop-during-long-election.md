# A clean stop during a long election gets no token

**Found by** a model-run test of elections.

**How it showed.** With one host down, a second host with the leader and replicas of two partitions shut down. One partition then needed an operator.

**Cause.** A promise replaces the known token holders, and the election that would name new ones cannot finish once the other replica has stopped.

**Fix.** Open; none was tried yet.

**Test.** `tests/known_issues/scripts/history/host_shutdown_with_two_partitions_needs_operator.py`, expected to fail.
