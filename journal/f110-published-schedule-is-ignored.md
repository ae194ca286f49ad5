# F110: nodes loaded a schedule and ignored it

**Found by** model-run tests of earlier leads and of operations.

**How it showed.** `1,2@11` was published and `cluster wait` succeeded, but no node was restarted. The chain passed height 11 under rules 1, and at its next start every replica exited. `update` and
`wait` also accepted `1,3@1000`, with which no node starts.

**Cause.** A node read `rules` only at its start, and its reloader reported the revision as loaded. No command checked the value.

**Fix.** The reloader gives the endpoint the first height at which the file differs from the running schedule. The endpoint follows the heights in the heartbeats and statuses that it sends and
receives, and stops before one names that block, or once it is the next. The process then replaces itself, as for a new history. This is one mechanism for all three roles, and needs no new message.

Seed 90004923 then showed a replica that was cut off during the change and first heard of it from a peer, so it exited with status 78. With a pending schedule, that cause now restarts the node too.

A file that differs at a committed height is a reload failure, like any other file that the node cannot start from. `update` and `wait` check the ledger's schedules and the leader's committed
height, and `wait` names the nodes that await a restart.

| option | verdict |
|---|---|
| Restart at the publication | Every node would restart at once, although the height is far away. |
| Halt the coordinator, as `halt_height` does | It does nothing if only the replicas' hosts have the file, and needs an operator at the worst moment. |
| Let `wait` fail until every node has restarted | The documented procedure waits before the restarts. |
| Also stop for a committed height | A typing error in a shared directory would stop every node, and none could start again. |

A program with its own runtime does not read `rules`. Until the value changes, it therefore binds only up to its own last entry, and not at all if it is the default.

**Cost.** If the operator skips the rolling restart, commits wait for one restart of all nodes. Each message costs one more branch.

**Tests.** `nodes_that_were_not_restarted_follow_the_published_schedule` and `schedule_that_no_node_can_start_with_is_refused`.
