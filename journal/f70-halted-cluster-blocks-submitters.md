# F70: a halted cluster returned no results, and feeders waited

- **Found by** model-run tests of backups and of the tools.
- **Symptom.** At `coordinator.halt_height`, `submit` and `replay` printed nothing for committed blocks. Of
  three feeders that crossed that height, two waited for their whole timeout.
- **Cause.** The commands failed on the status `halted` before they sent a block. An interleaved block waited
  for its predecessor, which had been refused on another stream.
- **Fix.** Submitters wait only for an active coordinator (F21). An uncommitted interleaved block that waits gets
  any final problem of the status, so `divergence` and `stale_partition` too.
- **Tests.** `halted_cluster_refuses_every_feeder_and_returns_committed_results`,
  `test_halted_cluster_returns_committed_results`.
- **Cost.** None.
