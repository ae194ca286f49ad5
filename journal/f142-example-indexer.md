# The example indexer stores wrong balances, and resumes on replaced results

- **Found by** a model-run test of the clients.
- **Symptom.** After an exchange, a void or a `burn_frozen`, its balances differed from the proven ones. With `history` emptied, it kept a status and a balance that the chain had replaced.
- **Cause.** It listed the accounts of rules 1 only, all in the fee's asset. It compared the lineage, which covers no result.
- **Fix.** It lists an address and an asset for every operation, and `mypy` fails on one that is missing. It stores each header hash, and compares the last with the cluster's
  whenever `history` is empty. An older database is compared by its state root and lineage.
- **Rejected.** Comparing only the state root, which it had already: other rules can change a status and no record.
- **Tests.** `test_indexer_has_the_balances_of_every_operation_of_rules_2`, `test_indexer_refuses_other_results_of_the_same_blocks`.
- **Cost.** One more row for each block.
