# An election excluded the only current replica

**Found by** a model-run test of elections.

**How it showed.** Two old disks were trusted, and the cluster answered `stale_partition`. The operator started the current replica. The others needed over 1 s to fetch from it, and the refusal returned for good.

**Cause.** A slow adoption leaves out its sources if the other replicas are a voting majority, which must then hold every commit. Trusted voters counted, although they may lack some.

**Fix.** Only a verified majority allows the exclusion.

**Test.** `slow_adoption_excludes_its_only_source_only_beside_a_verified_majority`.

**Cost.** Trusted replicas wait for a source that answers the coordinator but not them, until it is reachable or stopped.
