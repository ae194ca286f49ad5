# Retained blocks took a replica above its memory limit

**Found by** a model-run test of the core, on the release program of `71430b70`.

**How it showed.** With `storage.retained_duration=7days` and a limit of 224 MiB, each empty block added about 200 bytes. The replica had 230 MiB at height 836,244, which is three days of blocks at 300 ms.

**Cause.** `LogIndex` had a `BlockLocation` for each retained block, and only the 6 GiB of log bounded their number.

**Fix.** Below the checkpoint, the index keeps at most two whole locations for each 512 KiB of log, which is about 5 MB for 6 GiB. The blocks between them have no version and only three varints (`log/gap.rs`).
It also keeps the first and last block of a segment, and blocks with a later `Build` entry. No stored format changes.
The first fix kept nothing for those blocks, which [let damage hide intact ones](sparse-index-hides-intact-blocks.md).

| rejected | why |
|---|---|
| charging the index to the budget | it would end the retention early, or refuse settings that are valid today |
| a file of locations | a further file to check, repair and write on a full disk |

**Result.** With 1.2 million retained blocks, the replica has 78 MiB, and its peak was 100.

**Wrong guess.** Gaps first began and ended with whole frames. A transfer writes thousands of small blocks in one frame, which would all have stayed.

**Tests.** `retained_blocks_take_less_than_10_bytes_each`, `old_blocks_have_their_later_builds_and_no_rival_replaces_a_damaged_one`, and the existing tests of repairs, whose small blocks are now in gaps.

**Remains.** The blocks above the checkpoint, and those that a repair has salvaged, keep their 200 bytes until they pass the checkpoint or expire.
Any other block takes about 5 bytes: 8 MB for 6 GiB of frames with one block each, and about 100 MB if frames packed with empty blocks filled that log.
