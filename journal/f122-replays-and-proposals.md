# F122: replays never paged out, and proposals bypassed the window

**Found by** model-run tests of storage and of the core. A replica that caught up on 12 million keys reached 914 MiB of 512, and 16 chained proposals took one to 850 MiB of 512.

**Cause.** No merge starts while a replay is due, and the next replay was due as soon as one ended. The leader applied the replicas' window only to final blocks.

**Fix.** A replay is not due while a merge is urgent, and its size follows the [pool](memory-pool.md). A proposal beyond the window gets `busy`, unless it is the only one, and it starts only once it fits beside the final blocks.

**Rejected.** Letting such a proposal wait: only its sender can make room, so it would end in a timeout that names no cause.

**Tests.** `store_that_outgrows_its_limit_in_a_replay_is_paged_out_before_the_next`, `proposals_beyond_the_window_of_the_replicas_are_refused_but_one_always_fits`.

**Cost.** With small replicas or one partition, fewer than 512 MiB of proposals are live.
