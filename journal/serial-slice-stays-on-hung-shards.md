# A serial slice stayed on two hung shards

- **Found by** seed 73017654 at `246bfe3`.
- **Symptom.** Of four shards, one is cut off and the critical jobs of two hang. No block committed for 30 s.
- **Cause.** A probe ran no critical job, so each hung shard could return while the other was blamed. That is inferred from the fix.
- **Fix.** The probe of a slow shard runs one; see [the failure detector](failure-detector.md).
- **Test.** `serial_slice_leaves_two_hung_shards_for_the_only_healthy_one`.
