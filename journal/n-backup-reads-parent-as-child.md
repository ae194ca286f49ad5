# After a split, a backup logged a parent's blocks as a child's

- **Found by** a model-run test of the operator's tools. A parent had missed its retirement. The backup succeeded, and no later height restored.
- **Cause.** `ExportSource` began each partition at replica index 0, which after the first split names a parent with other keys. `fetch_log` dropped the
  keys outside the expected range, and no root showed that, because children do not know their roots at old heights.
- **Fix.** The source begins at the first replica of its layout, and `fetch_log` refuses a write set with a key of another partition. A join from a validator uses the same reader.
  An export selects its replicas from the layout before it reads, and the feed lists them by `PartitionId`.
- **Rejected.** The refusal alone leaves the backup without progress while the parent runs.
- **Test.** `backup_never_asks_a_parent_for_the_blocks_of_a_child`. It does not reach the refusal. Earlier versions passed without the fix: the parent was paused, lacked the blocks, or was cut off before it had applied the revision.
- **Cost.** None. A log that is already wrong is neither detected nor repaired, as `tests/known_issues/scripts/membership/backup_keeps_log_that_release_wrote_wrongly.py` shows. Only applying a write set to its base finds that, so the writer would have to replay its log.
- **Considered for that,** and not built.
  - A check of the latest height at each start is a whole restore: at the documented load up to 57 GB of log, in a million range requests.
  - "A range whose root changed has a write set" is exact, but misses the reproduction: the emptied blocks have no partition roots, and later blocks change the same ranges.
  - A base after the upgrade makes the later heights restorable. The next regular base does so too, within 6 h, and the upgrade steps name the command. Neither brings back the emptied heights.
