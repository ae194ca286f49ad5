# K18: one late block and four elections with 2 billion keys

- **Found by** the measurements on separate machines.
- **Symptom.** At `f441bb9`, block 24 of 1,000 took 305 ms, and there were four elections without a fault. Each healthy run of
  the production layout had one election and 47 to 58 suspicions. Only the final root was verified at 2 billion keys.
- **Cause.** A standby replaced a leader that was 1.5 times as slow as itself. The cause of the late block is unknown.
- **Fix.** `3854e33` requires three times. No run on those machines has confirmed that. On one idle 32-core machine at
  `37e8d8c`, [3,600 blocks](k29-unexplained-late-blocks.md) had no suspicion, but that cluster had no standby.
- **Open.** The pages now give each figure with its commit, and the 5.3% of late commits among 120 validators beside their result.
- **Tests.** `test_two_billion_keys_cause_no_late_block_and_no_election`, expected to fail, and skipped below 256 GiB of
  memory; `healthy_cluster_uses_every_shard_without_a_suspicion_or_a_second_election` in the simulator.
