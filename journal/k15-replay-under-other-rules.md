# A replay with only a lineage committed wrong roots (narrowed, not closed)

- **Found by** a review of the manual. A cluster with rules 1 replayed a chain with `1,2@15`. With a lineage it exited 0, and with a header hash it failed after the commits.
- **Cause.** A lineage covers inputs, and a header hash cannot be compared before the blocks are executed. Equal inputs give other roots only under other rules.
- **Change.** Without a header file, a cluster that has scheduled only rules 1 refuses new blocks with a well-formed transaction of rules 2, before it submits any.
- **Wrong guess.** The first version did that below a scheduled change too. It refused a right schedule, because such transactions are sent early.
- **Still open:** a change at the wrong height, and blocks that differ under rules 2 without such a transaction. Only `--header` checks those in advance.
  Speculation cannot hold a whole replay, and requiring `--header` would remove a documented use.
- **Test.** `replay_without_a_header_file_refuses_transactions_of_rules_that_the_cluster_lacks`.
  `replay_without_a_header_file_commits_no_wrong_root_if_the_change_is_at_another_height` is expected to fail: its cluster has `1,2@10`, and the chain `1,2@9`.
- **Left to try.** Require the chain's schedule beside `--trusted-lineage` on a cluster that has a scheduled change, and compare the two before the first block.
- **Cost.** A chain of rules 1 that has committed such a transaction as malformed needs `--header`.
