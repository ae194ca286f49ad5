# `kiroa recover` takes refusals for the progress of a copy

- **Open.** Found by a model-run test of the operator's tools, as a gap in [the timeout of a copy](f132-one-quorum-rule.md). No fix has been tried.
- **Symptom.** Two of five replicas have missed the move of the survivor from which they must copy. The command neither ends nor prints anything for 75 s, instead of failing after 20 s.
- **Cause.** `CopyProgress` (`crates/recovery/src/progress.rs`) takes any growth of `catch_up_bytes` for progress. That counter includes the refusals that the two send each other: it grows by 19 every few seconds, while `catch_up_records` stays 0.
- **Suggested fix,** untested. Count only the bytes of answers that carry records or state.
- **Test.** `tests/known_issues/scripts/membership/recover_hangs_while_peers_refuse.py`.
