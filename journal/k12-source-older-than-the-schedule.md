# A source that is older than the rules schedule (inherent)

- **Found by** a review of the manual. A backup or export from before `1,2@15` was published gave a cluster with rules 1.
- **Cause.** Such a source equals, byte for byte, a current one of a chain that has scheduled nothing. Blocks do not name their rules either.
- **Change.** The settings record the directory through which they were read, and its revision. If the restoring host has a later revision of that
  cluster there, with another schedule, the command refuses and names `--rules`. That covers the operator's own machine, and the reproduction, which runs on one host.
  The command also prints the schedule and its source.
- **Still open** on any other host. The only complete fix is to require `--rules` for every state that is not yet under the last rules version.
  That breaks the documented restore of every chain with rules 1, at the worst moment, so we did not. A limit on the source's age fails too: the reproduction's is seconds old.
- **Tests.** `source_from_before_the_schedule_is_refused_on_the_host_of_its_cluster_directory`, and the expected failure
  `source_from_before_the_schedule_is_refused_on_another_host`.

## No complete fix exists

Take two chains with the same blocks. The first keeps rules 1, and the second schedules `1,2@H` after the backup was written. Block `H` is empty. The restore and the restored cluster have the same files and get the same requests in both.
On the first chain, the documented restore must acknowledge block `H` with rules version 1 in its header hash. So it does that on the second, where the hash is wrong.
`chains_with_equal_inputs_differ_in_their_header_hashes_from_a_change_of_the_rules_on` runs both chains.

| option for a cluster whose schedule nobody has confirmed | verdict |
|---|---|
| Stop before a timestamp or a transaction of rules 2 | Rules 1 accept any bytes, and the mempool admits such transactions early. Any user could then stop a restored cluster of rules 1. It also misses the empty block, and a mint without a fee, which is well-formed under both and has other results. |
| Execute under both rules, and stop before the first difference | It keeps the state roots right, but not the header hashes, and gives any user the same power. |
| Stop until the operator confirms the schedule | It is `--rules` for every restore, only later. |
