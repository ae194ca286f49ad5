# A link from before a rollback prevented the next upgrade

**Found by** a model-run test of [the fix for a repeated copy](repeated-copy-over-a-started-replica.md), which caused it.

**Symptom.** An operator copied a backup over the directory, ran the earlier release, and upgraded again. The start was refused, and
the advised rename replaced the current log with the abandoned one.

**Cause.** The check and the advice compared only positions.

**Fix.** The rename is advised only if the segment's frames are a prefix of the link. Beside an earlier release's manifest or a voided
`extent`, only such a link prevents a start, which removes the others that are beyond the log.

**Test.** `link_of_another_history_is_not_advised_and_prevents_no_start_without_a_bound`.

**Cost.** An earlier release's directory that is copied in place opens without the later blocks, because it equals a rollback.
