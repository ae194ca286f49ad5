# Removing a wrong write set lost heights that had restored

- **Found by** a model-run test of backups, after [the replay](backup-replays-its-log.md) was added.
- **Symptom.** `71430b70` logged wrong write sets while it copied a base, and read the affected keys later. Every later height restored until the new backup had cut those write sets out.
  The base then had segments on both sides of a gap, and served neither.
- **Cause.** A failed check shows that one base cannot reach one height, and the backup concluded that no height could use the object. That is false in three ways:
  a base needs only some keys of the write sets between its segments; a later block may replace a wrong value; and a base that fails because of a write set is right below it.
- **Fix.** A check no longer changes an object. `head` records the excluded write sets and bases. The writer, the metrics and `restore --list` treat them as missing.
  A restore uses them after everything else, and verifies its result as always. A base counts for the heights around its highest one, where it is checked.
  A failed base is still moved to `damaged/` if the log ends at its height, because its successor needs its name.
  `failed_base_at_the_end_of_the_log_restores_earlier_heights_until_it_has_a_successor` is the expected failure. It needs a wrong record with right checksums, and no other base.
  Waiting for the next block would leave the latest height of an idle chain without a base, and naming the successor after a lower height would break the order on which resuming and expiry rely.
- **A second fault.** A replay back from a base marked the write sets between its segments as checked, without applying them to the lower segments. With no later block, nothing did. It now begins at the highest height.

| option | verdict |
|---|---|
| Keep only a write set that lies within a base | It fixes the script, and none of the other two ways. |
| Remove it once a new base is complete | No new base can cover the heights before a gap. |
| List every height that restores | It needs a root at every height. |

- **Tests.** `base_that_was_copied_across_a_wrong_write_set_covers_the_later_heights`, `base_that_fails_because_of_a_wrong_write_set_still_restores_the_earlier_heights`,
  and the end of `backup_finds_a_wrong_value_that_the_next_block_replaces`.
- **Cost.** An excluded base takes space until it expires. The first base of a span is read once more if its segments have several heights. `71430b70` ignores the exclusions, so it lists those heights as it always has.
