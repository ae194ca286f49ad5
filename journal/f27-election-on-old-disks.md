# F27, K5: an election on old disks ignored the height that running nodes knew

**Found by.** A model-run test of the operator's tools.

**Symptom.** One replica was an old copy, one lagged, and the current one was trusted away or started empty. The
cluster became ready at height 10 and replaced blocks 11 to 20, although a standby or the shards knew height 20.

**Cause.** An election compared its quorum only with its own coordinator's watermark.

**Fix.** A candidate without a verified majority asks the other coordinators and the shards for their heights. If its
quorum needs a trusted or an empty replica, it waits up to 2 s for them, and refuses a lower start with
`stale_partition`. It refuses only after a later round excludes a newer epoch. `recover` refuses such disks without
`--accept-data-loss`.

**Tests.** `election_with_an_empty_replica_stays_above_the_height_that_a_shard_or_standby_knows`,
`recover_names_the_height_that_any_node_knows_and_passes_it_only_with_its_flag`.

**Later.** [K5](k05-old-disks-without-evidence.md) replaced the heights with versions, and removed the timeout.

**Cost.** Two messages and one status field (protocol 5). Such an election takes 2 s longer if a node is down.
