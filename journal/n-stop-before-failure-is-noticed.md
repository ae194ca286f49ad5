# A clean stop just after a peer's failure got no token

**Found by** a model-run test of replication, as a case of [F47](f47-clean-stop-without-holders.md).

**How it showed.** One of three replicas hung, and a second got SIGTERM 10 ms later. After its restart, commits waited for an operator.

**Cause.** The stopping replica took a heartbeat without holders for proof of a healthy partition, although the leader had not noticed the failure yet.

**Fix.** A voter without holders asks its peers whether they vote. It keeps voting until a majority without it has answered, or a leader names holders, for at most 2 s. It stops waiting 300 ms after the last heartbeat of any coordinator. Only the time of the stop changes, and no rule for tokens.

**Test.** `replica_restarts_cleanly_before_the_leader_notices_a_failed_peer`.

**Open.** Without a coordinator, nobody can name holders. A peer whose disk has hung for under a second still counts as a voter; no test shows that case.

**Cost.** One round trip in each clean stop, and two more messages in protocol 5. The stop takes up to 2 s if a peer is silent and no leader names holders.
