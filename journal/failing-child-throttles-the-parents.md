# The failing disk of one child nearly stopped the parents' commits

**Found by** a model-run test of splits, after `53db0d33`. No release has the bug.

**How it showed.** The syncs of one child of six took 0.3 s, then 8 s, and then hung. 11 of 600 blocks committed in the next 60 s.

**Cause.** The [throttle](k26-split-under-a-backlog.md) took one stall of 8 s for the time of three blocks. The next measurement covered the 80 blocks of that stall, so its timeout was about ten minutes.
The leader ignored that the child reported a stall, in a pause too.

**Fix.** A child that reports `is_stalled` counts like an unresponsive one: it ends the measurement, the throttle or the pause. So no stall of over 1 s enters a rate, and a hang holds commits for about 1 s.

**Rejected.** A bound on the timeout. Children that are far behind need a long measurement, and the wrong rate would still apply until then.

**Test.** `failing_disk_of_a_child_throttles_no_commit`.

**Cost.** A split does not finish while the syncs of a child take over 1 s, as in `71430b70`.
