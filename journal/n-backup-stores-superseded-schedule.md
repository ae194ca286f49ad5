# A backup or export stored a superseded rules schedule

- **Found by** a model-run test of the operator's tools. `1,2@12` was postponed or withdrawn, and no node had restarted yet. A backup and an export stored `1,2@12`,
  and their restores acknowledged wrong roots. With a stale bundle they stored `1` in place of a first schedule.
- **Cause.** They paired a node's running schedule with its loaded revision, which belong to different files until the restart.
- **Fix.** A node reports the schedule that it will restart with as `kiroa_config_pending_rules`. The tools take the node's schedule and revision together,
  unless their own file is newer. A node of `71430b70` lacks the metric.
- **Rejected.** Preferring the file at equal revisions is enough for a current bundle, but not for a stale one. Another label of `kiroa_build_info` would count as a version.
- **Test.** `backup_and_export_store_the_published_schedule_before_the_nodes_restart`.
- **Cost.** One more sample in each scrape.

## Under a leader of `71430b70`

- **Symptom.** `1,2@12` was postponed to `1,2@18`, and the nodes restarted. A backup through an older bundle stored `1,2@12`.
- **Cause.** Such a node reports the schedule that it started with, and the revision that it has loaded since. If that revision is later than the bundle's, either schedule can be the current one. The code chose the bundle's, unless that was the default.
- **Fix.** The settings store both, so a restore, import or join refuses without `--rules`, unless the state refutes one. The exception for the default is gone, because a withdrawn schedule gives the same inputs.
- **Test.** `restore_needs_the_schedule_if_an_outdated_bundle_contradicts_a_node_of_the_last_release`.
- **Cost.** That restore needs `--rules` until the bundle is current or the leader is upgraded.
