# A deposed leader admitted old disks without the check of heights

**Found by** a model-run test of recovery.

**How it showed.** A leader that was paused at height 10 resumed, and admitted an empty, an old and a lagging replica. Blocks 11 to 20 were replaced although every shard knew height 20.

**Cause.** Only an election asked the shards for their height; an admission did not. A trusted disk also counted in commits without any admission.

**Fix.** An admission that no verified majority confirms asks the same nodes as an election, and waits for them by the same rule. The leader steps down if an answer shows a later epoch or a version outside its chain. A trusted disk counts in no commit until it has reached the watermark of a leader that admits it.

**Tests.** `deposed_leader_admits_no_old_disks_while_another_node_knows_a_later_block`, `trusted_disk_counts_in_no_commit_before_its_admission`.

**Cost.** One exchange with every shard and coordinator before such an admission.
