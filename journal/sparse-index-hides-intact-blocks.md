# One flipped bit hid hundreds of intact blocks

**Found by** a model-run test of the core, after `f0efa5ba`. No release has the bug.

**How it showed.** Three replicas were refilled in turn, and each got one flipped bit in another old block. Heights 200 to 899 lost their receipts for good. A sole replica lost 801 blocks from one bit.

**Cause.** The [sparse index](n-retained-blocks-exceed-memory-limit.md) found a block by decoding the log from the previous indexed one. Entries have no framing of their own, so a bad sector
ended the decoding of its frame, and a transfer writes thousands of small blocks in one frame. The repair then listed the hidden blocks without a location.

**Fix.** A gap stores the frame, offset and length of each block as varints, so no location depends on the contents of the log. A read checks the height of the record instead of its version.
A repair takes the version from the record, or else from the header, or leaves it unknown. The scan of a gap and the tracking of truncations are deleted.

| rejected | why |
|---|---|
| smaller frames in a transfer | existing logs keep their large frames, and a group commit has several blocks too |
| searching for the next record after a bad sector | a value in a damaged block can have the bytes of a record, and the search needs intact headers |

**Test.** `damage_below_the_checkpoint_loses_no_other_block_of_its_frame`. `retained_blocks_take_less_than_10_bytes_each` is unchanged.

**Cost.** About 5 bytes for each old block. A read of one no longer reads up to 512 KiB.
