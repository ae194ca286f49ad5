# A split, or the move of a sole replica, dropped every retained version

**Found by** a model-run test of the core and one of the clients. K40, from an independent check, had the same cause.

**Symptom.** After a split at height 10, `GetRecords` and `CheckTransactions` answered the final error `not_retained` for heights 8 and 9, although `replica.retained_version_count`
is 64. `GetSubtreeRoot` failed at the copied heights without an error kind, and so did `snapshot export --partition`.

**Cause.** A store begins with one version after a transfer, a start or a replay, and no other replica had the older ones.

**Fix.** The log has the reversible write sets, so the first query for such a version restores it (`crates/trie/src/restore.rs`). The restored versions are a branch from the oldest
one, with the inverse write sets as edges, so reads and proofs need no new code. Their top nodes are hashed like the siblings of a proof: over the cursor, one node for each lock.
The root is compared with the header's, if that is known. The count and size limits of the other versions apply, and the branch ends when the oldest version is pruned.

`GetSubtreeRoot` uses the same versions, and answers `not_retained` below them. An export of some partitions hashes the records of any other whose root is unknown.
A lookup that a replay or a pruning job overtakes is now refused as retryable; it was final.

| rejected | why |
|---|---|
| Rebuild the versions in every load | Each start would hash up to 128 more blocks, and a paged one read their buckets. A replay would lose them again. |
| Move the cursors back, and hash as usual | The next block would have to move them forward over up to 64 blocks. |
| Keep the old replicas until the new ones have 64 versions | The change of an idle cluster would never end. |

**Tests.** `versions_below_a_restart_a_replay_or_a_transfer_are_retained` and `retained_heights_have_proofs_and_roots_after_a_split_or_the_move_of_a_sole_replica`.
The random histories of resident and of paged stores compare restored versions with the model.

**Cost.** The first query for a restored version decodes and hashes the changes since then, [in steps](restoration-blocks-other-queries.md); a paged replica reads their buckets. The size limit can be exceeded by one block.
