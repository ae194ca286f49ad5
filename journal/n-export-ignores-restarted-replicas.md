# An export without a coordinator ignored restarted replicas

**Found by.** A model-run test of the fix of F31.

**Symptom.** The export succeeded at height 10, while four restarted replicas had loaded height 500.

**Cause.** It asked for heights with a request that only voting replicas answer.

**Fix.** Without an active coordinator it also reads every replica's disk evidence. If that has a higher committed
height than the export can reach, it fails and names the remedy, unless `--accept-data-loss` is given.

**Test.** `export_is_refused_below_the_height_of_a_restarted_replica`.

**Cost.** One more request to each replica. Such an export needs a coordinator or `kiroa recover` first.
