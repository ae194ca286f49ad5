# A replay with only a lineage committed wrong roots (narrowed; the rest is inherent)

- **Found by** a review of the manual. A cluster with rules 1 replayed a chain with `1,2@15`. With a lineage it exited 0, and with a header hash it failed after the commits.
- **Cause.** A lineage covers inputs, and a header hash cannot be compared before the blocks are executed. Equal inputs give other roots only under other rules.
- **Change.** Without a header file, a cluster that has scheduled only rules 1 refuses new blocks with a well-formed transaction of rules 2, before it submits any.
- **Wrong guess.** The first version did that below a scheduled change too. It refused a right schedule, because such transactions are sent early.
- **Second change.** A cluster with `1,2@10` replayed a chain with `1,2@9`. If the cluster has a change above its committed height, a lineage now needs the chain's schedule as `--rules`, and the two are compared before the first block.
- **Third change.** A timestamp did not count as a transaction of rules 2, because it does not parse as one. The sequencer begins every block of rules 2 with it, so its chains are now always refused.
- **What remains** is [inherent](k12-source-older-than-the-schedule.md#no-complete-fix-exists): a cluster with only rules 1, and blocks that differ under rules 2 without such a transaction. Its inputs equal those of a chain of rules 1, so only requiring `--rules` for every replay would close it,
  which breaks the documented command for those chains. Speculation cannot hold a whole replay.
- **Tests.** `replay_without_a_header_file_refuses_transactions_of_rules_that_the_cluster_lacks`, `replay_without_a_header_file_refuses_a_timestamp_under_rules_1`, `replay_without_a_header_file_commits_no_wrong_root_if_the_change_is_at_another_height`.
- **Cost.** A replay by lineage needs `--rules` below a scheduled change, and for a chain of rules 1 that has committed a transaction of rules 2 as malformed.
