# After a split, a backup logged a parent's blocks as a child's

- **Found by** a model-run test of the operator's tools. A parent had missed its retirement. The backup succeeded, and no later height restored.
- **Cause.** `ExportSource` began each partition at replica index 0, which after the first split names a parent with other keys. `fetch_log` dropped the
  keys outside the expected range, and no root showed that, because children do not know their roots at old heights.
- **Fix.** The source begins at the first replica of its layout, and `fetch_log` refuses a write set with a key of another partition. A join from a validator uses the same reader.
  An export selects its replicas from the layout before it reads, and the feed lists them by `PartitionId`.
- **Rejected.** The refusal alone leaves the backup without progress while the parent runs.
- **Test.** `backup_never_asks_a_parent_for_the_blocks_of_a_child`. It does not reach the refusal. Earlier versions passed without the fix: the parent was paused, lacked the blocks, or was cut off before it had applied the revision.
- **Cost.** None. A log that was already wrong needs [a replay](backup-replays-its-log.md).
