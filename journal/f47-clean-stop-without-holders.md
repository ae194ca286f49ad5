# F47: a clean stop got no token

**Found by** model-run tests of replication and of histories.

**How it showed.** With one replica down, a second one's restart by SIGTERM needed an operator: during a takeover, in a rolling restart, when repeated without a coordinator, beside a hung disk, or if the only coordinator failed with the first replica.

**Cause.** A replica knew its holders only from a heartbeat of its current promise and process, and stopped voting at once. A voter with a hung disk counted as healthy.

**Fix.** A voter keeps voting for up to 2 s, until it has the tokens of the holders that it knows last. After a confirmed restart it keeps its holders until a heartbeat of that epoch or a later one. A replica reports a log write that has run for a second; the leader then names holders as if it were down, the status names it, and `kiroa recover` does not count it.

Two cases remain, and `kiroa recover` ends both. In one, no coordinator has noticed the first failure. In the other, a disk hangs while nothing is written. A replica would have to take a token that no leader named. A leader that is only cut off could then admit an empty replica while that holder is silent, and a copy of the stopped disk could vote later. To prevent that, every admission would have to wait for all peers. That would halt a cluster of several partitions that recovers today, when one replica crashes and another then fails.

**Test.** `stop_during_an_election_waits_for_the_holders_of_the_new_leader`, `sole_voter_waits_for_a_holder_but_no_longer_than_two_seconds`, `clean_restart_can_be_repeated_without_a_leader`, `voter_with_a_stalled_log_is_no_holder_and_a_sole_voter_must_wait_for_one` and `voter_whose_log_write_hangs_is_no_part_of_a_quorum`.

**Cost.** The last voter of a partition takes 2 s to stop, and a node's limit is 3 s instead of 2. Heartbeats, statuses and the disk evidence each have one more flag.
