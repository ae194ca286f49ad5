# K35: the test of `kiroa bench` repeated until both shards got work

- **Found by** a model-run review of the tests.
- **Symptom.** It passed although a healthy shard got no work in two runs, or was often suspected without a cause.
- **Cause.** On real time a slow host can cause a suspicion, so the test could not require their absence.
- **Fix.** The simulator requires it: without a fault, there is no suspicion, no retry, no refusal and one election, and
  every shard hosts a slice of each whole block with 8 transactions a shard. The test of `bench` runs once with and once
  without its cache, and checks the roots and the report. The new test found no defect.
- **Tests.** `healthy_cluster_uses_every_shard_without_a_suspicion_or_a_second_election`,
  `bench_verifies_every_root_and_reports_every_shard_with_and_without_its_cache`.
- **Review.** A second model-run review found that the rule on slices left out uploaded blocks, which are the default. It now
  covers them, and `every_healthy_shard_gets_a_run_of_every_block` covers the Rust client's own choice.
- **Limit.** No test with processes requires work on each shard.
