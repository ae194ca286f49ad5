# F59: an unreadable sector or a missing transfer file stopped every start

**Found by.** A model-run test of storage.

**Symptom.** With healthy peers, a replica exited at every start. Two replicas with unreadable headers never
repaired each other.

**Cause.** A start quarantined only wrong contents, not read errors. A resumed transfer did not check its
checkpoint file. One unreadable sector failed the read of a whole range of headers.

**Fix.** Read errors count as damage wherever a peer can supply the data. A transfer checks its file and otherwise
begins again. After a read error, headers are read one by one.

**Tests.** `replica_with_an_unreadable_sector_moves_its_files_aside_and_copies_a_snapshot`,
`transfer_begins_again_if_one_of_its_files_is_missing_or_unreadable`,
`unreadable_header_ends_a_read_at_its_own_height_and_is_repaired`.

**Cost.** A read error at a start can cause a copy of the state; `n-transient-read-error-at-start.md` limits when.
