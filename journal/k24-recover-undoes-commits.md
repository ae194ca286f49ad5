# K24: `kiroa recover` refused a partition with an older survivor

**Found by** a model-run review of the documented limits.

**Symptom.** The only survivor of one partition ended at height 10, and another partition had committed 20. Even with `--accept-data-loss`, the operator had to export and import the cluster.

**Cause.** An installation could only truncate uncommitted blocks.

**Fix.** A replica that is ahead becomes the source of its own replacement (`crates/storage/src/rollback.rs`). It copies its headers and blocks up to the lower height, and brings each segment
there as an export does. The ordinary load verifies the root, and completing the manifest moves the disk to the lower height and to the new history at once. So the old history never has a
disk that lost a commit, and an interrupted command can be repeated.

The plan treats such a replica as if it ended at that height, and its watermark becomes an objection. The installation names the watermark that was given up, so a replica that has
committed more since its evidence refuses. The request keeps its encoding.

| rejected | why |
|---|---|
| A log entry that revokes commits | Segment files and filed headers are above the height too, and every start would need the case. |
| Empty the replicas that are ahead | They may be the only ones of their partition. |
| Roll back first, and install afterwards | After an interruption, the old history could continue on disks that have all lost its blocks. |

**Tests.** `recovery_undoes_the_commits_that_the_survivor_of_another_partition_lacks_p3` and `rollback_is_atomic_through_a_power_loss_at_every_operation`. The simulator's operator does not use it.
`export_ends_at_the_last_block_of_a_stale_survivor` now expects the refusal without `--accept-data-loss`.

**Cost.** The replica rewrites its state, and needs the disk space twice. It must retain the undone blocks. If it cannot read one of them or a segment, it exits with its old files intact.
