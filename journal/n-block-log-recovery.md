# Five faults in the recovery of the block log

- **Found by** a model-run test of [the checksum file](f136-damaged-block-file.md).

| symptom | cause | fix | test |
|---|---|---|---|
| With checksums that were copied before the blocks, one flipped bit made a rebuild drop 18 committed payments. | Any bytes after the last recorded block counted as an interrupted append. | They must also be an incomplete block, or have a sector of zeros and no later block. | `damage_after_an_earlier_copy_of_the_checksums_is_refused` |
| One lost sector of the last append prevented every start. | Its batch count read 0, so it passed as an empty block without a checksum, and the rest as damage. | One empty block may lie between the last recorded block and a torn append. It is kept. | `append_that_lost_any_one_sector_is_removed_at_any_alignment` |
| After a rebuild from a wrong genesis, the right one was refused. | The replay stored header hashes at heights that had none, before it reached a recorded one. | No header hash is stored below a recorded one. | `refused_rebuild_stores_no_header_hash` |
| The upgrade stopped a devnet with a flipped bit in an old block. | Without checksums, the lineage failed, and so did the check of the old index. | The sequencer then fetches each block hash, and stores the cluster's. The index skips that block. | `damaged_committed_block_without_a_checksum_stops_only_a_rebuild`, `network_without_checksums_starts_with_a_damaged_committed_block`, `index_of_an_earlier_release_opens_with_a_damaged_block` |
| After a complete copy replaced `blocks.bin`, the sequencer never started. | It wrote the checksum of a block that only the unlinked file had. | It checks the paths before the checksum, too. | `complete_copy_that_replaces_the_open_file_is_accepted_at_the_next_start` |

- **Rejected.** Accepting any file whose last block is the cluster's: two chains can end with equal empty blocks. A block with transactions must match after the last difference.
- **Limits.**
  - Two were removed later: [a zeroed sector in the last block](n-rebuild-removes-damaged-last-block.md), and [a damaged length of a committed block](n-damaged-length-of-a-committed-block.md).
  - A replacement between the first check of the paths and the checksum still needs the saved file.
- **Changed tests.** Removal of an incomplete block is tried at every length again. The tests of damage assert the error's kind, also on a real file.
  `sequencer_commits_a_logged_block_at_its_start` covers the replay that `Devnet::append_block` no longer does.
- **Cost.** Four more `stat` calls for each block. One call for each height, once, on a damaged file without checksums.
