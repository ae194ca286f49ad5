# One slow child cut the parents' commits to a tenth

- **Found by** a model-run test of the core, after `53db0d33`. No release has the bug.
- **Symptom.** One child of six had 120 to 250 kB/s. For up to 75 s, 3 to 15 of 33 blocks committed in 10 s, and a split cannot be cancelled.
- **Cause.** The [throttle](k26-split-under-a-backlog.md) follows the slowest child. It was meant for a load that the children cannot carry, but one faulty link started it too. [The fix for a failing disk](failing-child-throttles-the-parents.md) had covered only stalls.
- **Fix.** No throttle begins if a majority of every child reached the measured height within 1 s.
- **Rejected.** Ending a running throttle by the same rule: among equally slow children, the majority arrives within 1 s first, and the last one would never catch up.
- **Test.** `slow_link_of_one_child_throttles_no_commit`.
- **Cost.** The split waits until that child follows or is moved, as in `71430b70`. If a majority is slow too, the slowest child still sets the rate.
