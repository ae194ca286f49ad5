# F105: a restart acknowledged a disputed block

**Found by** model-run tests of earlier leads and of the core. A backup slice exposed a shard whose runtime was not deterministic. The replicas exited, systemd restarted them, and the next
election adopted the first output. With a divergence that the leader found, a handover did the same. No operator was involved, and the roots were wrong.

**Cause.** A divergence was a field of one coordinator, or the exit of one replica. Nothing stored it.

**Fix.** A replica stores a divergence in the file `divergence`, whether it found it or a coordinator told it. Every later status carries it in the same message. Any quorum of a partition
meets the majority that has stored it, so every later leader knows it before it commits. Coordinators tell each replica that reports none, which covers emptied disks and the children of a split.
A client gets the final `divergence` only once a majority of one partition has stored it, and a retryable error before.

| option | verdict |
|---|---|
| Exit with status 78 | It only stops systemd. A power cut or an operator's restart still commits the block. |
| A file on each coordinator | A standby that was down or is new lacks it. Only the replicas form quorums. |
| A log entry | Logs are truncated, transferred and quarantined, and the replica's state may be the inconsistent part. |
| A separate message before each status | Delivery is unordered, so a coordinator could count the status first. |
| Refuse every election | Then no query is answered, and no block below the dispute that the last leader acknowledged gets its header. "Go back from a wrong block" needs both. |
| **Elect, and never commit from the disputed height on** | The disputed blocks stay logged as evidence. |

**What stays.** A block can commit while its second output is still in flight; that race is inherent, and the divergence then names a committed height. A replica that has
committed a different *block* is another matter: its disk keeps that evidence, and emptying it is the remedy, so that conflict is not stored.

Protocol 6 has no message for any of this. There a replica stores its own find and sends no status, and a leader's find stays in memory until the upgrade is finalized.
No complete fix exists before that. Every host may go back to `71430b70`, and a leader and replicas of that release read no record of a divergence, so they commit the block whatever was stored.
Two partial fixes were considered and not built. A file on the coordinator covers only a cluster without a standby. Sending the new message to the replicas that could read it gives up the rule that protocol 6 has only
messages of protocol 6, on which going back relies. `c8_divergence_that_the_leader_finds_outlasts_a_restart_before_the_upgrade_is_finalized` is expected to fail.

**Cost.** None for a healthy block. A single replica with faulty memory now stops the cluster until an operator goes back, as the manual always said; before, a restart hid it.

**Tests.** `c8_no_restart_commits_a_disputed_height` in the simulator, the `c8_` tests of the replica and the coordinator, and
`stored_divergence_stops_commits_and_the_height_below_it_can_be_exported` on processes.
