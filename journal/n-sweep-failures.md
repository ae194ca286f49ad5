# Two failures of a sweep of seeds

**Found by** the simulator.

**How it showed.** Seed 51009145 makes no progress: the leader receives no session message, one of two shards has stalled jobs, and no handover follows. Seed 51022361 stops with a divergence after an injected copy of an assignment with another fee recipient.

**Cause.** Not established. The second may be a fault of the simulator, whose altered copy is meant to arrive after the original.

**Fix.** Open; none was tried yet.

**Test.** `tests/known_issues/test_seeds.py`, expected to fail.
