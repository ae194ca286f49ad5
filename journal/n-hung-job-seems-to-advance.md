# A hung job seemed to advance while its shard did other work

- **Found by** the simulator: seed 31003785 at `d1c0908`, and seed 51009145 at `f2412e7`.
- **Symptom.** Nothing committed. In the first, a restarted replica had lost outputs, their backups hung, and no retry
  followed. In the second, a leader without inbound data never reported a stall, and so kept its lease.
- **Cause.** A computing slice counted as advancing whenever its shard completed any job. Resubmitted runs, preloaded
  batches and proposals supply jobs without end.
- **Fix.** Each slice's report counts only the jobs of live attempts that are final or not above its height. The window
  bounds that work while a final block is late.
- **Tests.** `leader_without_inbound_data_hands_over_beside_a_hung_shard_that_receives_runs` and
  `lost_outputs_cause_a_retry_beside_a_hung_backup_that_verifies_other_runs` fail with the old count.
- **Cost.** The count moved from `ShardStatus` to each `SliceReport`.
