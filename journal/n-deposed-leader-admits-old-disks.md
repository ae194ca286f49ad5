# A deposed leader admits old disks without the check of heights

**Found by** a model-run test of recovery.

**How it showed.** A leader that was paused at height 10 resumed, and admitted an empty, an old and a lagging replica. Blocks 11 to 20 were replaced although every shard knew height 20.

**Cause.** Only an election asks the shards for their height; an admission does not.

**Fix.** Open; none was tried yet.

**Test.** `tests/known_issues/scripts/recovery/known_height_is_ignored.py`, expected to fail.
