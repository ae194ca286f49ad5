# F47, K12: a clean stop got no token

**Found by** model-run tests of replication and of histories.

**How it showed.** With one replica down, a second one's restart by SIGTERM needed an operator: during a takeover, in a rolling restart, when repeated without a coordinator, beside a hung disk, or if the only coordinator failed with the first replica.

**Cause.** A replica knew its holders only from a heartbeat of its current promise and process, and stopped voting at once. A voter with a hung disk counted as healthy.

**Fix.**

- A voter keeps voting for up to 2 s, until it has the tokens of the holders that it knows last. They outlast a confirmed restart and [an election](n-stop-during-long-election.md).
- A replica reports a log write that has run for a second. The leader then names holders as if it were down, the status names it, and `kiroa recover` does not count it. An idle replica writes one byte every 500 ms, so an idle disk is noticed too. That byte is outside the log, where it would displace retained blocks.
- A replica whose vote is only assumed takes no token.

**Failed attempt.** With one partition, a replica without a leader took tokens from any peer, so every admission there had to erase them at all peers. That covered a coordinator that fails with the first replica, and caused more common failures, which model-run tests and a review found:

- A token made trusted old disks verified, which replaced blocks that a shard knew.
- A peer's failure during a load or a copy stopped commits.
- A claim of the tokens before the load narrowed that to about 100 ms after a start, which still stalled `replica_with_given_up_blocks_exits_and_the_recovered_cluster_continues` in three of four runs. It also voided the token if the load was interrupted.

The rule and the claim were removed, so one partition behaves as several do.

**Tests.** `stop_during_an_election_waits_for_the_holders_of_the_new_leader`, `sole_voter_waits_for_a_holder_but_no_longer_than_two_seconds`, `clean_restart_can_be_repeated_without_a_leader`, `voter_with_a_stalled_log_is_no_holder_and_a_sole_voter_must_wait_for_one`, `voter_whose_log_write_hangs_is_no_part_of_a_quorum` and `clean_restart_beside_an_idle_hung_disk_needs_no_operator`; for the failed attempt, `p3_trusted_disk_takes_no_token_before_its_admission` and `admitted_replica_of_a_sole_partition_votes_although_a_peer_fails_during_its_load`.

**Cost.** The last voter of a partition takes 2 s to stop, and a node's limit is 3 s instead of 2. An idle replica syncs twice a second, and a block can wait for one such sync. Heartbeats, statuses and the disk evidence each have one more flag.

## The cases that need the operator

C is down, A keeps running, and B restarts. If another partition has a majority of voters and the leader is still active, it admits B. Otherwise:

| case | why no rule is safe |
|---|---|
| B crashed, or was stopped again before it had redeemed its token. | The nodes see the same as in this run: A and the leader are cut off, B and C elect another coordinator and commit, C fails, and B gets an old copy of its disk. Asking the coordinators does not exclude that, because one may have restarted, or been added without the leader's knowledge. |
| A restarted while B was down. | Both disks may be old copies, and no process remembers anything. |
| B stopped cleanly before the leader had noticed the failure of C. | A token that no leader named would have to be erased at every peer before any admission. That halts a cluster which recovers today: B crashes, and C fails before B has reached it, although B is admitted. So one of the two cases needs the operator. |

`degraded_cluster_continues_after_clean_restarts_but_not_after_a_crash` shows the first case, and `holder_restarts_cleanly_while_its_peer_is_stopped` the second. `sole_partition_restarts_cleanly_without_a_coordinator` and `two_partitions_restart_cleanly_without_a_coordinator` show the last, which [no longer occurs while a leader is active](n-stop-before-failure-is-noticed.md).
