# F51: a voter lost its vote when it copied a snapshot

**Found by** the simulator (seed 7050639), and then a model-run test of histories.

**How it showed.** A replica became unverified without a restart. If the leader and another replica failed then, no quorum could admit it.

**Cause.** Every loaded state began without a vote.

**Fix.** A voter keeps its vote if the loaded state is the replacement, and never after a fallback. Its `log_epoch` may restart at 0: it lacked the replacement's last block, so every quorum has another replica of the majority that committed it.

**Test.** `voter_that_copies_a_snapshot_stays_in_the_quorum` and `only_a_voter_votes_after_a_replacement_without_an_admission` fail without the fix.

**Cost.** None.
