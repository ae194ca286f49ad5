# A restarted leader is elected before its standby reports a height

**Found by** a model-run test of recovery.

**How it showed.** With one replica on an old disk and 10 ms of latency, acknowledged blocks were replaced.

**Cause.** An election in which every replica has state does not wait for the other coordinators.

**Fix.** Open; none was tried yet.

**Test.** `tests/known_issues/scripts/recovery/restarted_leader_ignores_standby_height.py`, expected to fail.
