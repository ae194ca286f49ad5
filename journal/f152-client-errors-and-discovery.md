# Three false errors of the clients

A model-run test of the clients found them.

| symptom | cause | fix | test |
|---|---|---|---|
| Python's `get_records` timed out with one replica down | An expired version is then `partition_unavailable`, which the client retried at the same height. | A later request of the latest records starts the call again after either refusal. | `test_latest_records_are_read_again_while_a_replica_is_down` |
| Neither library found a later leader once every node of its bundle was replaced | They asked only the bundle's nodes for coordinators. | They also ask the coordinators that they have learned of. | `client_asks_a_learned_coordinator_for_its_successor`, in both languages |
| A rival of a committed block got `unknown_version` if it named its parent, and the documented remedy looped | That path compared only the versions. | It compares the block hashes first, as the path without a parent does. | `rival_of_a_committed_block_conflicts_with_it_whether_or_not_it_names_its_parent` |
