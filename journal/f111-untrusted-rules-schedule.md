# A restore took a stale or forged rules schedule

- **Found by** a model-run test of the operator's tools. With a damaged `head`, a restore took the base's older schedule. With
  `--trusted-header-hash`, a restore or import took whatever the location said. A backup or export stored its bundle's schedule, however old.
  Each created a cluster that acknowledged wrong roots from the change on.
- **Cause.** The schedule was one more setting, read from whichever file was at hand, with rules 1 as the default.
- **Fix.** `snapshot/schedule.rs` selects it for all three commands, before any download. The operator's word wins. Otherwise every claim
  that the verified state does not refute must agree, there must be one, and an untrusted one may not add a change. Bases make no claim.
  `query_running_config` gives a backup and an export the schedule of the leader, or of a replica.
- **Rejected.** `GetRuntime` has no revision, and only a leader answers it. Diagnostics have both, so a change that is published, but for which no
  node has restarted, is still stored, as an existing test requires.
- **Tests.** `restore_with_a_damaged_head_needs_the_schedule`, `trusted_header_hash_does_not_confirm_a_scheduled_change`,
  `backup_export_and_join_learn_the_schedule_that_their_bundle_lacks`.
- **Cost.** An import without a header file, and a restore with a damaged `head`, now need `--rules`. The tests that did either pass `--rules 1`.
  Whoever can write to the location can still remove a future change, if no log object has passed it.
