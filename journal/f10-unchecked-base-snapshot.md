# F10: another partition's `base.snapshot` was loaded

**Found by.** A model-run test of backup and restore.

**Symptom.** One replica loaded an empty partition from the wrong file, voted and answered reads, and a block was
acknowledged with a wrong root.

**Cause.** The import staged files without partition roots or index, and the load checked only files that had them.

**Fix.** Staged files list every root. A file without roots is verified whole if it has other partitions' records
or the cluster has one partition. That leaves a release's staged file with only this partition's records, or none:
no node can verify it alone, so the coordinator compares the replicas' roots (F6). A replica with peers that
refuses its file is empty and copies a peer's state.

**Tests.** `imported_file_is_loaded_only_by_its_own_partition`,
`replica_with_an_invalid_base_snapshot_keeps_it_until_a_peer_supplies_the_state`.

**Cost.** None for an import, which reuses the roots of its verification. A whole snapshot as `base.snapshot` is
hashed once more.
