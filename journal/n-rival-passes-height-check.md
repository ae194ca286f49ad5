# An uncommitted rival block passes the checks of heights

**Found by** a model-run test of recovery.

**How it showed.** `kiroa recover` accepted an old disk with another block at the acknowledged height.

**Cause.** `recover` and the election compare heights, not versions.

**Fix.** Open; none was tried yet.

**Test.** `tests/known_issues/scripts/recovery/uncommitted_rival_passes_height_check.py`, expected to fail.
