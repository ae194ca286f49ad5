# K20: a start held every logged change in memory

**Found** as a known issue, and reproduced by a model-run test of storage: a resident replica changed 4 million keys, restarted with 256 MiB, and peaked at 324.

**Cause.** A start chose the paged stripes by the size of the files, and applied the whole log with no merge. The same happens at the end of a long transfer, and when the state has outgrown its files.

**Fix.** After each batch of blocks, `StoreLoader::merge_excess` writes the largest stripes to new files, and pages them out, until the memory is at most one segment above the limit. A manifest lists those files only after the root is
verified. The size of a batch follows the limit.

**Rejected.** Replaying one range at a time reads the whole log for each. Refusing the limit would invalidate a setting that is valid today.

**Tests.** `start_merges_the_changes_that_exceed_its_memory_limit`, `power_loss_during_the_merges_of_a_start_loses_nothing`.

**Cost.** Such a start writes, possibly several times the state, and needs space for a second copy of the segments.

**Still open.** An index above two thirds of the store's limit still exceeds it, and one above the limit stops the start.
