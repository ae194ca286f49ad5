# With one shard down, any stall deposed a healthy leader

**Found by** a model-run test of the core. A final block of references had lost its batch with a shard. Four seconds later the standby led, and a rival committed at that height, although no
coordinator had failed. With slow syncs on every replica, 8 blocks took 15 elections and 101 s, against none and 38 s with all shards up.

**Cause.** A leader gives up its lease if blocks stall while it lacks a shard, because a standby may reach a shard whose jobs finish. It did not ask what the block waits for.

**Fix.** The rule no longer applies to a block that is executed, has lost its content, or whose late shards all wait for the sender's upload. No other leader could speed those up.
The opposite form, "only if a shard is the straggler", was rejected: a retry forgets its stragglers, which would restart the wait for the handover each time.

**Test.** `stall_that_no_shard_causes_deposes_no_leader_while_one_shard_is_down`: 18 elections in 8 seeds before, and the 8 first ones after.
