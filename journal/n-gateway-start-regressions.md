# Five faults at the start of a gateway, a devnet or the indexer

- **Found by** a model-run test of restores, halts and upgrades.

| symptom | cause | fix | test |
|---|---|---|---|
| A gateway that started on a halted cluster answered only 503. | It waited for the logged block above the halt height. | It also serves if the coordinator reports a halt exactly one block below the file's end. | `gateway_starts_on_a_halted_cluster_whose_next_block_is_logged` |
| After an upgrade, a downgrade and a restore, the gateway never started. | It asked for the header of a stripe's last numbered write, which was below the base. | It skips a result that is below both the base and the stripe's progress. | `index_that_an_earlier_release_continued_needs_no_header_below_the_base` |
| A gateway on a bundle lost the mempool after a node was added. | Bundles lacked `mempool.port`. | Each update of a bundle copies it. | `added_node_leaves_the_mempool_its_port` |
| A restored devnet stored any genesis, and then refused the chain's. | Only a new index checked it. | The genesis and the block file must give the base's lineage. Such a genesis replaces a stored one. | `restore_brings_back_the_state_the_blocks_and_the_index` |
| The example indexer resumed on [wrong balances](f142-example-indexer.md). | It did not ask which version had stored them. | It refuses a last block of rules 2 that has no header hash. | `test_indexer_resumes_after_an_earlier_version_only_under_rules_1` |

- **Rejected.** Serving at any halt: a rebuild that halts far below the file's end would report old balances.
- **Limit.** If the block file lacks a block up to the base, the first genesis is still stored unchecked.
- **Cost.** The first start of a restored devnet computes the genesis root, and hashes the blocks up to the base.
