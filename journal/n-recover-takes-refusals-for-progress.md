# `kiroa recover` takes refusals for the progress of a copy

- **Found by** a model-run test of the operator's tools, as a gap in [the timeout of a copy](f132-one-quorum-rule.md).
- **Symptom.** Two of five replicas had missed the move of the survivor from which they had to copy. The command neither ended nor printed anything for 75 s, instead of failing after 20 s.
- **Cause.** `CopyProgress` takes any growth of `catch_up_bytes` for progress, and that counter included the refusals that the two sent each other.
- **Fix.** It counts only replies with new records or with items of a transfer, so empty answers do not count either.
- **Test.** `refusals_do_not_count_as_received_bytes`.
