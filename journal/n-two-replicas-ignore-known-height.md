# With two replicas, an election ignored the height that the shards know

**Found by** a model-run test of recovery.

**How it showed.** One replica returned with an old disk and the other empty. The cluster became ready at the old height and replaced ten acknowledged blocks. The fix of F64 had introduced this.

**Cause.** The empty replica copies its only peer before the election, so no status showed that the quorum rested on an empty disk.

**Fix.** A partition of two replicas that do not both vote counts as such a quorum. It costs up to 2 s for each such election while a shard or coordinator is down, and restoring both disks on purpose needs a restart of the shards.

**Test.** `election_after_one_of_two_replicas_copied_an_old_disk_stays_above_the_height_of_a_shard`.
