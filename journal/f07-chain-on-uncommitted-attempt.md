# F7: a chain read the changes of an attempt that never committed

**Found by** a model-run test of safety.

**How it showed.** A new build retried two blocks in one chain, while the first committed from the old build's output. The second was acknowledged with a root that neither build gives.

**Cause.** Any attempt's output could commit a version, and descendants assumed that all attempts of it are equal.

**Fix.** They are equal now: an epoch executes each height with one build. See [F6](f06-output-of-another-build.md). A retry prefers the height's build while a healthy shard has it. The coordinator keeps its evidence about shards over an election that it chose, or it would select the failed shard again. Such an election is no failed handover either, or a leader that cannot hear its shards would never give way (seed 1105).

**Test.** `block_is_not_executed_on_the_changes_of_an_attempt_that_did_not_commit_p1` fails without the rule. A forced run of mixed builds (seed 605941) showed that recovery must then count only shards of that build as spare; see `block_moves_to_another_build_if_the_shard_of_its_own_stalls`.

**Cost.** As for F6.
