# The feed preferred a given-up history that had more recoveries

**Found by.** A model-run review of recovery. The second and third symptoms were regressions of the
[check of log epochs](n-feed-of-given-up-blocks.md).

**Symptom.** Replicas A and C had N recoveries and committed blocks 4 to 6. Older copies of A and B were then recovered without C,
and C returned while no coordinator ran.

- With N = 1, up to 9 of 30 subscribers got the given-up block 4.
- With N = 2 and B down, all 30 got it, and a subscriber at height 7 got neither a block nor an error.
- After two failed calls, the check gave a silent peer 15 s instead of 5 s.

**Cause.** An epoch counted recoveries, which does not order two histories, but the clients believed a single later epoch. An empty
answer was not checked, and restarted the timeout. The check used the call's timeout, which grows with each failure.

**Fix.** A recovery's epoch now follows the coordinator's clock, which separates the two histories. The clients do not rely on
that order: without a majority, they use neither of two logs that follow different recoveries. After a failed call they check an
empty answer too, so the feed ends with a timeout. The check has its own timeout.

**What remains.** Two histories can still have equal epochs, if the clock was behind the logs' epoch in both recoveries, or if every
disk was restored without a recovery and a newer one returns. `feed_passes_over_a_given_up_history_with_an_equal_epoch` is expected
to fail. A comparison of lineages would detect that only once the current history has a block of its own; before that, its replicas
look like lagging ones. It needs new fields in `GetChanges`, and was not attempted.

**Tests.** `feed_follows_the_majority_of_two_recovered_histories_and_fails_without_one` in Rust and Python,
`test_earlier_failures_do_not_extend_the_timeout_of_the_epoch_check`.

**Cost.** With one current replica, one from an earlier recovery and no majority, the feed fails even for their common blocks, until
the outdated replica is stopped or reaches a leader.
