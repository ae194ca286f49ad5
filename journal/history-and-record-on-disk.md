# The history id and the membership record on disk

A recovery must truncate, commit, change the history id and store a first record atomically. No truncation, checkpoint or transfer may lose the record.

| option | result |
|---|---|
| The id in `identity` | Rejected on paper. The rename and the log's truncation are two commit points, so a crash leaves given-up blocks under the new id, or a truncated log under the old one. A host bundle also overwrites `identity`. |
| A file for the record | Rejected on paper. A record must be synced after certain blocks, which would cost two more fsyncs for each change. |
| Log entries that the manifest carries forward | Chosen. A frame is already atomic and ordered, and the log epoch was stored this way. |

The cost: a start scans the log before it can refuse another history, and a damaged directory of another history is quarantined, not refused.

Earlier formats have a log epoch and no voters. The decoder has no configuration, so it returns a record without voters, and recovery fills in the initial replicas. An unfinished transfer of an earlier format names no history, and may hold blocks that a recovery gave up, so it starts again.

## Older copies

A sole replica kept hard links to its segments, so that an older copy over its directory could be detected: 239 lines, a manual repair, and no help against `cp`, which writes in place. The cause was that a start appended to a file whose name the copy has too. Each start now begins a segment. The same copy then loses nothing and needs no repair, or leaves a gap that is refused.

The first version rotated only a segment that had frames. A copy of an empty log would then have erased the first frame unnoticed, so an empty segment first gets a frame without effect. A copy of a log that never had a frame is therefore refused.

`extent` stays, because nothing else shows that a sole voter's last segment is missing. Writing it on every replica would have been simpler, but adds a write to each sync. It is created before the first record that makes the replica a sole voter.
