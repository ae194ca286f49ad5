# `recover` and an export ignored a height that only a replica had heard of

- **Found by** a model-run test of the fixes for old disks.
- **Symptom.** A lagging replica knew that height 20 was committed, and the election refused an old disk at height 10.
  `kiroa recover` named height 10, and `kiroa snapshot export` ended there without a warning.
- **Cause.** Only the election got that version. The commands asked replicas for their watermark alone.
- **Fix.** A replica publishes the version in the same gauges as a shard, and both commands read them. They also take the
  height of a coordinator's `stale_partition`, which outlasts the node that reported it.
- **Test.** `recover_and_export_respect_the_height_that_only_a_lagging_replica_knows`.
- **Cost.** One more request to each replica.
