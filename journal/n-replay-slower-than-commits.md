# A restarted replica fell ever further behind

**Found by.** A model-run test of the core, with syncs of 20 ms and 1,500 small blocks a second.

**Symptom.** After a restart a replica voted, but applied only 380 blocks a second. When another replica failed, commits stopped for minutes.

**Cause.** A replay synced after every 8 blocks, whatever their size, while commits log up to 128 with one sync.

**Fix.** An append of a replay also has at least `storage.step_bytes`, 2 MiB, so up to 512 small blocks share one sync.

**Test.** `replay_of_small_blocks_syncs_once`.

**Cost.** None for blocks of 256 KiB or more. With smaller ones, one write can have about 2 MiB.
