# The sequencer commits a block whose sync failed, and refuses a tail of zeros

- **Found by** model-run tests of library assumptions and of the public interfaces.
- **Symptom.** After a failed `fdatasync`, the next start committed the block from the page cache, and nothing wrote it again. Separately, 44 zeros after the last block prevented every start.
- **Cause.** A start trusted a later sync, although Linux marks the pages clean. It also assumed that a power loss only truncates.
- **Fix.** A [checksum entry](f136-damaged-block-file.md) is written only after its block's sync has succeeded, so a last block without one is written again. After the last
  recorded block, any sector of one append may be missing. Without checksums, sectors of zeros at the end count as unwritten.
- **Rejected.** Writing every uncommitted block again: in a rebuild that is the whole file, and only the last sync can have failed.
- **Tests.** `block_whose_sync_failed_is_written_again_before_it_commits`, `zeros_after_the_last_block_are_removed` and `power_loss_at_any_operation_keeps_every_committed_block`, on the memory disk.
- **Cost.** The sequencer depends on `kiroa-storage`, for `DiskFile`.
