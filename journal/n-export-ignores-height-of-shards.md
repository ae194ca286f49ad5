# An export ignores the height that the shards know

**Found by** a model-run test of recovery.

**How it showed.** The export ended at height 10 without a warning, while the status named height 20.

**Cause.** It asks only coordinators and replicas.

**Fix.** Open; none was tried yet.

**Test.** `tests/known_issues/scripts/recovery/export_ignores_height_known_to_shards.py`, expected to fail.
