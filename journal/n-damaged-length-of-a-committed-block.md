# A damaged length in an old block stops a devnet

- **Found by** a model-run test of [the recovery of the block log](n-block-log-recovery.md).
- **Symptom.** Without checksums, one flipped bit in a length of a long-committed block, or anywhere in the last block with transactions, stopped every start, although the cluster and the index were intact.
  A batch's length did so with checksums too.
- **Cause.** The sequencer and the gateway reached their position by following every length from the start of the file. Without checksums, only a later block with transactions could tell damage from another chain.
- **Fix.** Both seek to the offset that the checksums or the index have. Without checksums, the sequencer searches for the next block that has the cluster's hash. Bytes that no sequencer writes, such as
  contradicting lengths or an invalid signature, are damage and not another chain. Such a file still proves nothing, so no uncommitted transaction is taken from it.
- **Limit.** The cluster's last block must be intact, as with checksums, because nothing else marks its end.
- **Tests.** `damage_to_an_old_committed_block_stops_only_a_rebuild`, `network_starts_with_a_damaged_length_in_its_last_payment_with_or_without_checksums`.
- **Cost.** None; a start no longer visits every block.
