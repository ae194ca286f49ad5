# Retained blocks took a replica above its memory limit

**Found by** a model-run test of the core, on the release program of `71430b70`.

**How it showed.** With `storage.retained_duration=7days` and a limit of 224 MiB, each empty block added about 200 bytes. The replica had 230 MiB at height 836,244, which is three days of blocks at 300 ms.

**Cause.** `LogIndex` had a `BlockLocation` for each retained block, and only the 6 GiB of log bounded their number.

**Fix.** Below the checkpoint, the index keeps at most two blocks for each 512 KiB of log, which is about 5 MB for 6 GiB. A read finds the others by decoding the log between two kept ones (`log/gap.rs`).
It also keeps the first and last block of a segment, blocks with a later `Build` entry, and the neighbours of truncated records. A gap thus has no rival record, even if damage hides the right one.
A repair lists a hidden block with the version from its header, and a peer supplies it. No stored format changes.

| rejected | why |
|---|---|
| charging the index to the budget | it would end the retention early, or refuse settings that are valid today |
| smaller entries | their number stays unbounded |
| a file of locations | a further file to check, repair and write on a full disk |

**Result.** With 1.2 million retained blocks, the replica has 78 MiB, and its peak was 100.

**Wrong guess.** Gaps first began and ended with whole frames. A transfer writes thousands of small blocks in one frame, which would all have stayed.

**Tests.** `retained_blocks_take_less_than_10_bytes_each`, `old_blocks_have_their_later_builds_and_no_rival_replaces_a_damaged_one`, and the existing tests of repairs, whose small blocks are now in gaps.

**Cost.** A read of a small block below the checkpoint reads up to 512 KiB. Damage in a gap hides the later blocks of its frame too, up to the next indexed one. Blocks of over 512 KiB are indexed as before.

**Remains.** The blocks above the checkpoint, and those that a repair has salvaged, keep their 200 bytes until they pass the checkpoint or expire.
