# A backup listed heights whose write sets were wrong

- **Found by** a model-run test of the operator's tools, after [a split under `71430b70`](n-backup-reads-parent-as-child.md), and by a review of [the checks](k42-unchecked-backup.md).
- **Symptom.** The metrics and `restore --list` were healthy, and no height above a wrong write set restored.
- **Cause.** A checksum shows only that an object is what the writer stored. Nothing applied a write set to a state before a restore did.
- **Fix.** The check of a base now takes any height. The writer brings each base to the next one, the first base of a span back to its start, and the latest to the end of the log.
  After a failure it begins a base if the latest height is affected, and finds the wrong write set by a binary search. It stores the object again without that write set.
  The result is an ordinary gap, which every reader already handles, including `71430b70`. That removal [lost heights, and was replaced](backup-removal-loses-heights.md).
- **A right root at the end proves too little.** With the change feed or paged records, a change replaces the value, so the next one hides a wrong or missing change. Those entries have the old value, so the check compares it. That also makes the search monotonic.

| option | verdict |
|---|---|
| A root at every height | It needs the hashing of a whole set of replicas. Comparing old values gives the same assurance. |
| Keep a state and apply each block as it arrives | It finds an error at once, but the backup would need the memory or disk of the whole state. |
| Replay everything at each start | `--once` from a timer would read up to 57 GB each time. So the head records what has passed, in a chunk that `71430b70` ignores and drops. |
| Replay only between bases | Linear, but the latest heights, which matter most, would stay unchecked for 6 h. |
| Replay the end whenever it has doubled | It needs no clock, but delays the find by up to 3 h where a replay takes a second. A tenth of the time bounds the cost at every size. |
| Search only the failed key range | 256 times less to read, but only the last height of an object has those roots, and a failure in another range invalidates the lower bound. |
| Quarantine the whole object | It loses up to 1,023 right blocks, and at the end of the log the writer could fetch the same wrong write set without end. |

- **Tests.** Those of `crates/cli/tests/end_to_end/backup/wrong_log.rs`. `backup_finds_a_wrong_value_that_the_next_block_replaces` covers the comparison of old values.
- **Cost.** Each base and the log are read once more, and the latest ones for a further tenth of the time, at `--max-base-rate`. The first `--once` after the upgrade reads the whole location.
  A replay reads each log object in up to 256 ranges, 32 at a time; it keeps 128 MiB of later ranges, so a small object takes one. A height is listed until a replay has reached it.
