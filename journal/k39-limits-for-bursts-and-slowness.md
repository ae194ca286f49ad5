# K39: the simulator did not limit bursts, and had no uniform slowness

- **Found by** a model's review of the tests.
- **Symptom.** A client with bursts had 30 s for each block, one scenario ran only at a block every 600 ms, and no
  needed node stayed slow.
- **Fix.** Bursts have the limit of 300 ms between commits. The scenario runs at 100 and 600 ms. New scenarios delay
  every log write by 0.4 and 2 s, every job of the shards by 1 s, and every bulk frame by 2 and 10 s, and limit every
  link to 240 and 24 kbit/s. They require progress, and most bound the bytes of a transaction: by 2 to 5 times those of a healthy run.
- **Tests.** `shard_of_two_with_a_low_rate_loses_its_work`, and those of `congestion.rs`.
- **Limit.** `blocks_commit_if_one_frame_takes_two_seconds_on_every_link` passes. Slower links cannot be simulated, because
  the simulator drops a frame that is 3 s behind, which TCP does not.
