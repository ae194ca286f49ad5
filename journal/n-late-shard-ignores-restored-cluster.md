# A shard that answers late ignores a restored cluster

**Found by** a model-run test of recovery.

**How it showed.** With a standby, no block committed after a restore from old copies.

**Cause.** By reading: the leader steps down for the epoch of the shard, and its successor never asks for that epoch.

**Fix.** Open; none was tried yet.

**Test.** `tests/known_issues/scripts/recovery/late_shard_ignores_restored_cluster.py`, expected to fail.
