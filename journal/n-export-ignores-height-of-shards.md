# An export ignored the height that the shards know

**Found by.** A model-run test of recovery.

**Symptom.** The export ended at height 10 without a warning, while the status named height 20.

**Cause.** It asked only coordinators and replicas.

**Fix.** Without an active coordinator it collects the same versions as `kiroa recover`. From trusted replicas it fails if
their logs end below one or hold a rival, or if a coordinator or shard neither answers nor refuses connections. From untrusted
replicas it waits for the header of that height, which a takeover supplies. `--accept-data-loss` passes each check.

**Test.** `export_from_an_old_disk_reaches_the_height_that_a_shard_knows_or_fails`.

**Cost.** One request to each coordinator and shard. A rescue export beside a dead host needs the flag, as `recover` does.
