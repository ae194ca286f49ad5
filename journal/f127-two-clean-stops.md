# F127: two clean stops skipped the demotion

**Found by** recorded histories of a model-run test.

**Symptom.** One of three replicas was dead, and both others got SIGTERM before its demotion. They exited after 0.3 s, and had no quorum after their restart.

**Cause.** A stopping peer counts as silent in the quorum that a replica predicts for its restart. It also did so in the majority that a demotion needs, although it votes until it stops.

**Fix.** If some voter does not answer at all, stopping peers count in that majority. Counting them always was rejected: the stop of a whole healthy cluster would wait 4 s for a leader that has exited.

**Test.** `two_replicas_that_stop_together_wait_for_the_demotion_of_the_dead_third`.

**Cost.** If one replica has exited and no leader is active, the clean stop of the two others takes 4 s instead of 0.3.
