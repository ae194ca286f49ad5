# The sequencer keeps appending to a deleted block file

- **Found by** a model's reading of the sequencer, during a test of the clients and connectors.
- **Symptom.** Blocks were synced to a file without a name and committed, and vanished with the process.
- **Cause.** Nothing compared the open file with its path.
- **Fix.** Each append checks the file's length first, and after its syncs that both paths still name the open files. Otherwise the sequencer exits before it submits the block. It
  first copies a file that has no name left, because its exit would delete the only copy.
- **Rejected.** Putting the copy at the old path: another file may be there, and only the operator knows which is right.
- **Test.** `append_fails_once_a_file_is_deleted_replaced_or_overwritten`.
- **Cost.** Five `stat` calls for each block.
- **Later.** A model-run test of the clients emptied the checksum file in place, which kept its path and inode, so its later entries had no header and a rebuild ignored them. Each append now
  reads the header and the previous entry back. Tests: `append_fails_once_an_earlier_copy_has_overwritten_the_checksums`, `checksums_that_are_emptied_in_use_are_created_again`.
