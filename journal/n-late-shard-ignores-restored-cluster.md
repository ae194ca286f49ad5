# A shard that answered late ignored a restored cluster

**Found by** a model-run test of recovery.

**How it showed.** With a standby, no block committed after a restore from old copies.

**Cause.** The leader stepped down for the epoch of the shard. Its successor found a majority of voters, so it never asked for that epoch.

**Fix.** Every leader asks every shard until it answers. The answer also has the revision of the shard's live attempts, which exposes an earlier use of the same epoch number.

**Test.** `leader_of_voters_elects_above_the_epoch_that_a_late_shard_follows`.

**Cost.** Two messages for each shard and standby in each epoch.
