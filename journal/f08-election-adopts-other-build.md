# F8: an election adopted a build that had not committed

**Found by** a model-run test of safety.

**How it showed.** With one old disk, an election adopted the output that one replica had logged, and an acknowledged root was replaced.

**Cause.** The election took the first build that any replica of each quorum had logged, and compared no outcomes.

**Fix.** The two outputs now belong to different epochs ([F6](f06-output-of-another-build.md)). The outcome comes only from logs of the best `log_epoch`, and an older copy is replaced. If such logs disagree, as those of an earlier release can, the election stops with `divergence`.

**Test.** `election_keeps_the_output_that_committed_p3`, `p1_build_of_the_latest_log_is_adopted_and_equally_late_logs_must_agree` and `p1_adoption_replaces_the_copy_of_an_older_log` fail without the fix. `p1_adopted_outcome_comes_only_from_a_log_of_the_best_epoch` replaces the test that took the outcome from any log with the build.

**Cost.** As for F6. Disagreeing logs of an earlier release need an operator.
