# The move of two replicas deleted the originals too early

**Found by.** A model-run test of the operator's tools.

**Symptom.** The power failed 7 s after both directories were copied and the originals deleted. Both replicas were empty, and
three acknowledged blocks were on no disk.

**Cause.** Neither the manual nor the advice of `kiroa cluster move` had a `sync`. ext4 commits a deletion after 5 s, and file data after 30 s.

**Fix.** Both now require `sync` before and after the deletion. No Kiroa process runs between the copy and the deletion, so none can do it.

The advice also assumed that two replicas move. `move` needs `--old-processes-stopped` for one lost replica too, if its restarted
peers have revoked keys, because `cluster.toml` does not tell a revocation from a move. The messages and the manual now cover that case.

**Test.** `lost_replica_starts_empty_on_another_host_while_its_peers_with_revoked_keys_wait` checks the advice and that case. No test
in the repository cuts the power here.

**Cost.** None.
