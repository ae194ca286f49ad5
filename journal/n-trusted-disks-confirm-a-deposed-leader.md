# Trusted disks of one partition confirmed a deposed leader

**Found by** a model-run test of elections.

**How it showed.** The leader was paused at height 5, and its successor committed up to 20. Every replica stopped, and two old disks of one partition were trusted. The resumed leader answered `not_committed` for height 20.

**Cause.** Any quorum of one partition confirmed the epoch for an answer, although [it confirmed no admission](n-admission-by-another-partition.md).

**Fix.** Both use one rule: a verified majority of one partition, or else a quorum of every partition that needs no trusted or empty replica.

**Test.** `epoch_is_confirmed_by_one_verified_majority_or_by_every_replica`.

**Cost.** Without such a quorum, these requests get the cluster's problem at their timeout. No block commits in that state.
