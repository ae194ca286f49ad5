# F28: `recover` omitted a known height, and took denied calls for silence

**Found by.** A model-run test of the operator's tools.

**Symptom.** Some runs omitted the height that a standby knew. With query credentials, it listed healthy replicas as
unreachable and advised a restore.

**Cause.** It used the status of one coordinator, and replaced every error with the evidence of a silent replica.

**Fix.** It takes the highest height of all coordinators, shards and replicas. A denied call, or no answer from any
replica, is an error with its cause.

**Tests.** `recover_names_the_height_that_any_node_knows_and_passes_it_only_with_its_flag`,
`recover_reports_denied_calls_instead_of_unreachable_replicas`.

**Cost.** One gauge on each shard.
