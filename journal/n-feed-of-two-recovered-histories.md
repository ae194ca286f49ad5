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

**Equal epochs.** If every disk was restored and a newer one returns, no recovery separates the two histories, and the feed returned
given-up blocks. The check now names the answer's last version, and a peer counts only if it has logged it. A committed block is
logged on a majority, so this also refuses a given-up continuation, before the current history has a block of its own. Without a
majority, a peer's version that the replica lacks shows a rival. One shorter peer proves nothing: with the third replica down, the same
two logs are those of a current replica and a lagging one. That case waits up to 5 s for the third, and
`export_without_a_majority_leaves_out_a_given_up_continuation_with_an_equal_epoch` is expected to fail. The tests are
`feed_passes_over_a_given_up_history_with_an_equal_epoch` and `feed_and_export_leave_out_a_given_up_continuation_with_an_equal_epoch`.

**Tests.** `feed_follows_the_majority_of_two_recovered_histories_and_fails_without_one` in Rust and Python,
`test_earlier_failures_do_not_extend_the_timeout_of_the_epoch_check`.

**Cost.** With one current replica, one from an earlier recovery and no majority, the feed fails even for their common blocks, until
the outdated replica is stopped or reaches a leader.
