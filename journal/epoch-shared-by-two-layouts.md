# Seed 47027812: "two processes lead epoch 196609"

**Found by** a sweep of 30,000 new seeds at `71430b70`. A model-run test of threads traced it to the checker, and the seed's trace confirms that.

**What happens.** At 4.09 s, coordinator-1 wins epoch 196609 among the parents, whose record 65536.2 is the seal. Meanwhile coordinator-0 leads the children in epoch 131072, and retires the parents, which held the only promises of 196609.
At 6.01 s, the restarted coordinator-1 wins 196609 among the children. A leader of a sealed layout commits nothing and leads no child and no shard, so no node follows both.

**Cause.** The checker and the manual took an epoch for a number. It is a number within a layout.

**Fix.** The checker keeps epochs by number and layout. Two processes may share a number only in different layouts, and only if it is above the epoch of the split's origin, so that the earlier layout elected it after its seal. Any other
shared number still fails. The rule is stricter in one respect: the start of the second election was not recorded before, and is now compared with every commit.

Later changes of the simulator's draws give that seed another scenario, so it is no regression test.

**Tests.** `p3_two_leaders_of_one_epoch_in_one_layout_are_rejected` and `p3_two_layouts_share_an_epoch_number_only_after_the_seal` give the checker both elections directly.
