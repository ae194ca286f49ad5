# A backup or export stored a superseded rules schedule

- **Found by** a model-run test of the operator's tools. `1,2@12` was postponed or withdrawn, and no node had restarted yet. A backup and an export stored `1,2@12`,
  and their restores acknowledged wrong roots. With a stale bundle they stored `1` in place of a first schedule.
- **Cause.** They paired a node's running schedule with its loaded revision, which belong to different files until the restart.
- **Fix.** A node reports the schedule that it will restart with as `kiroa_config_pending_rules`. The tools take the node's schedule and revision together,
  unless their own file is newer. A node of `71430b70` lacks the metric. Its running schedule replaces only the default of an older file, and that file keeps its revision.
- **Rejected.** Preferring the file at equal revisions is enough for a current bundle, but not for a stale one. Another label of `kiroa_build_info` would count as a version.
- **Test.** `backup_and_export_store_the_published_schedule_before_the_nodes_restart`. No test covers a node of `71430b70`.
- **Cost.** One more sample in each scrape.
