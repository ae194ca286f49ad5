# A clean stop during a long election got no token

**Found by** a model-run test of elections.

**How it showed.** With one host down, a second host with the leader and replicas of two partitions shut down. One partition then needed an operator.

**Cause.** A promise replaced the known token holders, and the election that would name new ones could not finish once the other replica had stopped.

**Fix.** A replica keeps its holders until a leader names others, and a holder issues tokens to those peers in any epoch. Both report the pair in every status. Each quorum contains the replica or one of its holders, so every later leader knows the pair before it admits anyone. A leader drops a holder only after the replica has reported that it did.

**Rejected.** Letting the candidate name holders. The previous leader can still admit an empty replica while the election is open, and would not know them.

**Tests.** `clean_stops_at_any_stage_of_an_election_need_no_operator`, `holders_outlast_a_promise_to_an_election_that_does_not_end`, `p3_holders_that_a_replica_reports_outlast_its_process`, `p3_token_is_issued_for_another_epoch_only_to_a_reported_peer`. One in twenty seeds with three or more replicas ends with such stops, and requires commits while the minority stays down.

**Cost.** One more list in each status.
