# A repeated copy replaces the log of a started replica

**Found by.** A model-run test of the operator's tools, by reading.

**Symptom.** A second `rsync` of a moved sole replica's directory ran after the node had started. The node acknowledged blocks up
to height 4, and after a restart of every node the cluster was ready at height 2. `kiroa up` starts the node as soon as the first pass ends.

**Cause.** `rsync` renames the old log over the one that the node has open.

**State.** Open. The manual now copies under another name and renames the copy, so that a further pass touches no file in use.
These fixes were considered, and none was implemented:

- A check of the log's link count after each sync stops later acknowledgements, but the earlier blocks are already gone from the
  disk, and the exit would end the last process that has them.
- Hard links would keep the replaced files, but not against `--inplace` or `cp`.
- `kiroa up` could start the node only after a rename. The direct copy that earlier manuals describe would then wait for ever.

**Test.** `test_repeated_copy_replaces_no_log_of_a_started_replica` is expected to fail.
