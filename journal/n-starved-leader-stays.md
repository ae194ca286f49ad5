# A starved leader was not replaced, and a lost message postponed a retry

**Found by** two scenarios of the simulator, after unrelated changes had altered their timing.

**Symptom.** A leader that got a sixteenth of a core stayed in 34 of 240 seeds. Shards that could not reach each other
delayed a block by over 1 s in 1 to 4 of 160.

**Cause.** One prompt sample restarted the 250 ms for which a leader must be slow, and an update between two rounds
counted as a punctual round. A message that a link kept losing counted as a moving transfer once any later one was
acknowledged, and a retry waits for transfers.

**Fix.** Prompt time subtracts only a quarter of itself, and only rounds are samples. A message that was overtaken twice
is no transfer. The scenarios then failed in 2 of 240 seeds, and in none of 160.

**Tests.** `leader_that_is_prompt_in_some_rounds_is_replaced_and_one_that_is_rarely_slow_is_not`,
`leader_that_is_slightly_slow_is_replaced`, `reelected_coordinator_handles_shards_that_cannot_reach_each_other`.

**Cost.** A leader that is slow in over a fifth of the time is replaced.
