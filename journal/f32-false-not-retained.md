# F32: `not_retained` for versions that two of three replicas held

- **Found by** a model-run test of request histories.
- **Symptom.** After replica 0 of four partitions restarted, every query below the latest height got a final error.
- **Cause.** One counter summed the refusals of all partitions, repeated ones included.
- **Fix.** A query records who refused, and asks only the others. `not_retained` needs every replica of one partition.
  If only silent or non-voting ones remain, the error is `partition_unavailable`. No replica is asked again while its
  question or reply is in transit (the mistake of F49; that part has no test).
- **Tests.** `version_is_not_retained_only_if_every_replica_of_one_partition_says_so`. The simulator accepts
  `not_retained` only after a refusal of that height by every replica of one partition.
- **Cost.** While every partition has a replica down, a height that really is too old gets a retryable error.
