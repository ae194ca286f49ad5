# Four small faults of the clients

- **Found by** model-run tests of the clients.

| symptom | cause | fix | test |
|---|---|---|---|
| With `acknowledged_height` above the cluster's, a read or check ended in a retryable timeout. | Both clients took every older answer for that of a deposed coordinator. | They ask for the acknowledged result. A quorum confirms its refusal, also in `71430b70`, and that gives `behind_client`. | `queries_below_the_acknowledged_height_get_behind_client`, `test_queries_below_the_acknowledged_height_raise_behind_client` |
| Python could not open a `backup` bundle, and the example indexer no bundle but a `query` one. | Python knew two roles, and the indexer always asked for `query`. | The default role is chosen as in Rust. The indexer asks for `query` only if that key exists. An explicit role without its key stays an error. | `test_indexer_reads_with_the_bundle_of_an_added_client` |
| `bytes` in place of a block raised `AttributeError`. | No check. | `TypeError`, after the results of the earlier blocks. | `test_encoded_block_raises_type_error` |
| An upper-case `history_id` gave `other_history`. | Python compared the text. | It converts it to lower case. | `test_history_id_may_be_in_upper_case` |

- **Cost.** An outdated answer takes one more call. A read no longer waits for a cluster that is being replayed up to the acknowledged height.
- **A healthy cluster.** Only an active coordinator answers `not_committed`, after a quorum has confirmed its epoch, as for a block's `behind_client`. With 9 each of kills, pauses and partitions of the leader
  and of restarts of all nodes, none of 21,537 reads and checks of the Python client at the acknowledged height failed.
