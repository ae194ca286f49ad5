# A rebuild without checksums accepts some damage

- **Partly fixed.** Found by the design of [the checksum file](f136-damaged-block-file.md).
- **Symptom.** A network that is rebuilt from `blocks.bin` alone has fewer blocks, pays a block's fees to another address, or has other header hashes, without an error.
- **Cause.** No signature covers a fee recipient or a timestamp, and the format has no length.
- **Fix, for fee recipients.** Addresses are keys or hashes, so successive ones that differ but share half of their bytes show damage. That finds any flipped bit in a file of two blocks or more. A damaged sector also hits a height or a length, unless the recipient spans two.
- **Why the rest stays.** A file without its last blocks is the file of an earlier moment, and one with another timestamp is that of another clock. No reader can tell them apart.
- **Rejected.**
  - The lineage in the unused fee recipient of empty blocks: a busy chain has none, released files have none, and the last blocks stay uncovered.
  - Requiring ascending timestamps: a clock may step back, and a low bit passes anyway.
  - Refusing every rebuild without checksums: `71430b70` documents it, and wrote no checksums.
- **Tests.** `flipped_bit_in_a_fee_recipient_is_refused_without_checksums`; `lost_last_block_or_damaged_timestamp_is_refused_without_checksums` is expected to fail.
- **Cost.** A file without checksums that changes between two made-up, similar recipients needs `kiroa submit` first.
