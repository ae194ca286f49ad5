# A gateway serves the genesis during a refused rebuild, and a failed copy of a tail stays

- **Found by** reading, in a model-run test of the block log.

| symptom | cause | fix | test |
|---|---|---|---|
| With damage to the framing of block 1, the gateway of a rebuild answered with the balances of the genesis. | It waited for the last block that it could read, and there was none. | It waits for the first block that it cannot read, too. The sequencer replaces an incomplete one within a second. | `gateway_of_a_rebuild_does_not_serve_the_genesis_if_block_1_is_damaged` |
| On a full disk, each start appended a part of the removed tail to the same copy. | The copy was opened for appending, so that it could not replace an earlier one. | It is written under another name, deleted after a failure, and renamed to an unused name. | `failed_copy_leaves_nothing_and_no_copy_changes_an_earlier_one` |

- **Kept.** A start needs free space for that copy. The next block needs as much, and nothing is removed without a copy.
