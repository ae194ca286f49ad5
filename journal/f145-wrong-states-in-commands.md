# Three commands show wrong states

- **Found by** a model-run test that followed the manual.

| symptom | cause | fix | test |
|---|---|---|---|
| `transaction submit` printed committed payments as `pending` | It waited for each request, also for transactions whose lower nonces were later in the file. | It submits each lane in nonce order, and looks up a pending transaction again before it prints it. | `each_lane_is_submitted_by_nonce_at_its_own_positions`, `submit_commits_a_file_whose_nonces_descend` |
| `get authority` showed none on an upgraded chain | It read only the authority's record. | Under rules 2 it also verifies asset 0, and prints its issuer. | `get_shows_the_issuer_of_asset_0_as_the_authority_from_rules_2_on` |
| `--version` printed `rules 1` | It printed the default schedule. | It prints the latest version. | `version_shows_the_latest_rules` |

- **Rejected.** Submitting the whole file before waiting: a payment could overtake the one that funds it, and a file can exceed the mempool's nonce distance.
- **Changed test.** `status_shows_the_versions_of_every_node_that_answers` expected a node's `rules` to equal that of `--version`. It now expects the chain's schedule, `1`.
- **Cost.** None. `submit` still waits for each request of 90 transactions.
