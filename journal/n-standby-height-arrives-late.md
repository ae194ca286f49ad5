# A restarted leader was elected before its standby reported a height

**Found by** a model-run test of recovery.

**How it showed.** With one replica on an old disk and 10 ms of latency, acknowledged blocks were replaced.

**Cause.** An election in which every replica has state did not wait for the other coordinators.

**Fix.** It waits until each has answered or is stopped, for at most 2 s. A later answer with a version outside the leader's chain ends the epoch, and binds the next election. The wait has a limit because every restart of a sole replica or of the whole cluster gives such a quorum, and must succeed while a standby's host is off.

**Test.** `restarted_replicas_wait_for_the_standby_and_its_late_answer_ends_the_epoch`.

**Cost.** Such a restart takes 2 s longer while a coordinator is silent.
