# The check of an index of `71430b70` refuses a sound one, and misses later damage

- **Found by** a model-run review of [that check](f140-index-with-a-gap.md). Both leads were true.
- **Symptom.** If that release had continued a restored chain with a new block file, the upgraded gateway exited. And damage to a journal after the upgrade could remove that release's writes without any error, which gives wrong balances and rejections.
- **Cause.** The check skipped a damaged block, but not one beyond the file's end. It runs only until the first numbered write, and the count of numbered writes does not cover earlier ones.
- **Fix.** It skips both kinds of block, with one warning. After the check, every stripe flushes its memtable, so those writes are in tables, whose damage is detected.
- **Tests.** `index_of_an_earlier_release_opens_with_a_block_file_that_lacks_its_blocks` and `checked_writes_of_an_earlier_release_survive_later_damage_to_their_journal`.
- **What remains.** A gap in the blocks that the file lacks cannot be found.
