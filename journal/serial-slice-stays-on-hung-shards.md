# A serial slice stays on two hung shards

- **Found by** seed 73017654 at `246bfe3`.
- **Symptom.** Of four shards, one is cut off and the critical jobs of two hang. No block commits for 30 s.
- **Cause.** Only the two hung shards ever compute the serial slice, and the healthy one waits for it. Why the coordinator keeps that placement is not diagnosed.
- **Open.** No fix was tried.
- **Test.** `serial_slice_leaves_two_hung_shards_for_the_only_healthy_one` is expected to fail.
