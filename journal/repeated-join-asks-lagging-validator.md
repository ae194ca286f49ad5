# A repeated join waited for a lagging validator

- **Found by** a model-run test of backups, after [the first join](backup-and-join-leads.md) had been fixed.
- **Symptom.** A repeated join took one `--timeout` longer than an uninterrupted one.
- **Cause.** It reads the header from `state.partial`, which did not say which sources had failed to supply it.
- **Fix.** The stored target has their names, so the order of the arguments may change. They are chunks, which leaves the body as `71430b70` wrote it.
- **Test.** `repeated_join_does_not_wait_for_a_validator_that_lacked_the_header`.
