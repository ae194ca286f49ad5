# A refusal outlasted the replica that caused it

**Found by** CI, in `unused_marker_starts_no_second_history_after_every_node_has_restarted`.

**How it showed.** A stale replica was killed and started with its current disk. A `kiroa submit` right afterwards still failed with `state-0-0 is at height 0`, in 4 of 100 runs. Clients do not retry that error.

**Cause.** A coordinator derives its problem from each replica's last status. That stays recent for 1 s, unless the link reports the peer as unreachable.

**Fix.** While its problem is not retryable, a coordinator defers each request, in order, until the problem ends or every recent status answers a heartbeat from after the request. The same procedure then failed in 0 of 400 runs.

**Tests.** `stale_partition_is_reported_only_from_statuses_that_follow_the_request`, and the test above.

**Cost.** Such a refusal or status takes one round of heartbeats, or up to 1 s just after a replica has become silent.
