# F62: running shards ignored a cluster that was restored from old copies

**Found by.** A model-run test of backup and restore.

**Symptom.** No block committed until the shards were restarted.

**Cause.** The copies had promised an old epoch, so the new epoch was not above the one that the shards followed.

**Fix.** The answers of F27 carry the shard's epoch, and a leader repeats the request until each shard has answered.
A coordinator steps down for a higher epoch, or for its own if it cannot have announced it, and the next election is
above it.

**Test.** `running_shard_follows_a_cluster_that_was_restored_from_old_copies`, which now needs a recovery, and `running_shard_follows_a_restored_cluster_that_lost_only_epochs`.

**Later.** [A shard that answers late](n-late-shard-ignores-restored-cluster.md) is recognized too.

**Cost.** One more election after such a restore.
