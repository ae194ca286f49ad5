# F47, K12: a clean stop got no token

**Found by** model-run tests of replication and of histories.

**How it showed.** With one replica down, a second one's restart by SIGTERM needed an operator: during a takeover, in a rolling restart, when repeated without a coordinator, beside a hung disk, or if the only coordinator failed with the first replica.

**Cause.** A replica knew its holders only from a heartbeat of its current promise and process, and stopped voting at once. A voter with a hung disk counted as healthy.

**Fix.**

- A voter keeps voting for up to 2 s, until it has the tokens of the holders that it knows last. They outlast a confirmed restart and [an election](n-stop-during-long-election.md).
- A replica reports a log write that has run for a second. The leader then names holders as if it were down, the status names it, and `kiroa recover` does not count it. An idle replica writes one byte every 500 ms, so an idle disk is noticed too. That byte is outside the log, where it would displace retained blocks.
- With one partition, a replica without a leader asks all its peers. Every admission there has a quorum of those peers, so it can have the tokens erased. A starting replica claims them before its load, so that a peer may fail during that load.
- A replica whose vote is only assumed takes no token.

A model-run test of the third change found both that a token made trusted old disks verified, which replaced blocks that a shard knew, and that a peer's failure during a copy stopped commits.

**Tests.** `stop_during_an_election_waits_for_the_holders_of_the_new_leader`, `sole_voter_waits_for_a_holder_but_no_longer_than_two_seconds`, `clean_restart_can_be_repeated_without_a_leader`, `voter_with_a_stalled_log_is_no_holder_and_a_sole_voter_must_wait_for_one`, `voter_whose_log_write_hangs_is_no_part_of_a_quorum`, `clean_restart_beside_an_idle_hung_disk_needs_no_operator` and `sole_partition_restarts_cleanly_without_a_coordinator`; for the two later finds, `p3_trusted_disk_takes_no_token_before_its_admission` and `admitted_replica_of_a_sole_partition_votes_although_a_peer_fails_during_its_load`.

**Cost.** The last voter of a partition takes 2 s to stop, and a node's limit is 3 s instead of 2. With one partition, a restarted replica must reach both peers once, so a peer that fails within about 100 ms of that start can stop commits. An idle replica syncs twice a second, and a block can wait for one such sync. Heartbeats, statuses and the disk evidence each have one more flag.

## The cases that need the operator

C is down, A keeps running, and B restarts. If another partition has a majority of voters and the leader is still active, it admits B. Otherwise:

| case | why no rule is safe |
|---|---|
| B crashed, or was stopped again before it had redeemed its token. | The nodes see the same as in this run: A and the leader are cut off, B and C elect another coordinator and commit, C fails, and B gets an old copy of its disk. Asking the coordinators does not exclude that, because one may have restarted, or been added without the leader's knowledge. |
| A restarted while B was down. | Both disks may be old copies, and no process remembers anything. |
| B stopped cleanly before the leader had noticed the failure of C. | A token that no leader named would have to be erased at every peer before any admission. With several partitions, that halts a cluster which recovers today: B crashes, C then fails, and another partition confirms the admission. So one of the two cases needs the operator. With one partition, B takes such a token if it has no leader. Under a leader it does not, so that stopping a healthy cluster waits for no peer; that leaves the second in which a silent C is not noticed, or two and a half for a hung disk. |

`two_partitions_restart_cleanly_without_a_coordinator` shows the last case, and `degraded_cluster_continues_after_clean_restarts_but_not_after_a_crash` the first.
