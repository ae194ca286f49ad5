# F58: an export did not leave a lagging replica

- **Found by** model-run tests of backups and of the tools.
- **Symptom.** It failed beside two current replicas if replica 0 lagged beyond their retention, lagged with
  large segments, or died with another segment count.
- **Cause.** It accepted first segments of any height, took every fragment for a usable answer, and required
  the first replica's segment count.
- **Fix.** The first segment comes from a replica that has reached the target, and each round fetches the
  blocks up to the other partitions' heights. An unusable assembled piece changes the replica. After a count
  conflict, requests name the segment count.
- **Tests.** `export_leaves_lagging_replicas_with_and_without_a_coordinator`,
  `export_continues_from_a_replica_with_another_segment_count`.
- **Cost.** One more request for each partition. An export of selected logs, after the loss of most disks,
  still needs one segment count.
