# F130 and K46: changes selected voters that could not serve

**Found by** a model-run test of membership.

| symptom | cause | fix | test |
|---|---|---|---|
| During two moves, one zone had two of three voters, and its loss stopped commits. | The leaving voters with the lowest indexes stayed. | Those with the fewest other voters in their zone, and then on their host, stay. | `successor_replaces_the_leaving_voter_in_its_zone_or_on_its_host` |
| A sole replica moved before the shards had the change, and no block committed until they had. | A learner counted as a recipient of outputs once the leader listed it. | It is promoted only once every shard with work reports a revision in which the leader has seen it. | `new_replica_votes_only_once_the_shards_have_its_address` |
| A decrease made a leaving replica the sole voter, which had no quorum after a restart. | Only the target's voters were checked for a higher `min_tolerance`. | Those of the selected set are checked too. | `decrease_of_the_tolerance_waits_for_the_min_tolerance_of_a_leaving_voter_that_must_stay` |

K46, a spare that is selected whatever its zone, was already fixed by `894c6986`, with `spare_in_the_zone_of_no_remaining_voter_is_preferred`. Spares, leaving voters and `cluster remove` now share
`PartitionTarget::count_neighbors`.

**Rejected.** Keeping the record at the old revision until the shards have the new one: the first election after a recovery must raise it at once, and the copy could not begin. Following `moves`: a successor may be in another zone.

**Two regressions.** A coordinator knows no revision from before its start. After its restart, one shard that had missed any revision thus prevented every promotion, and model-run tests of the core stopped commits with
two healthy replicas of three, and later with three of four.

| attempt | result |
|---|---|
| Skip the wait if the present voters are a majority of the target. | An increase from three to five left a stale shard exactly a majority, and one loss stopped commits. |
| Skip it for the third or fifth voter. | Four replicas kept the regression. Both attempts reasoned about when the guess was harmless, and left the guess. |
| **Ask the shard.** | Its status already listed the voters whose address it lacks, and now lists the learners too. A status that is later than the learner's first listing, and omits it, shows that the shard has the address. No message changed. |

A shard of `71430b70` lists no learner, so it delays no promotion, as in that release. Trusting the list only under protocol 7 would bring both regressions back until the upgrade is finalized.

A further model-run test paused the only shard: no shard then had work, so the condition held trivially. While none has work, every shard that has reported to this leader now counts (`new_replica_waits_for_the_shards_while_none_is_reachable`).
Counting the others too was a third regression: after a restart without shards, a demoted replica stayed a learner (`demoted_replica_votes_again_after_a_restart_while_no_shard_runs`).
Ignoring them always let a successor vote right after an election, before a distant shard's first status. Counting them while a replica is leaving missed an increase, and kept a demoted replica out after a move.
They now count for the first 2 s of an epoch (`new_replica_waits_for_the_first_status_of_a_shard_after_a_restart_of_the_leader`).
The cause of this series stays: `cluster.toml` does not record the revision that added a replica.

**Tests.** `demoted_replica_of_four_votes_again_after_a_restart_although_a_shard_lacks_a_revision`, its twin with three, `replicas_that_raise_the_majority_vote_only_once_the_shards_have_their_addresses`,
`new_replica_waits_for_the_shards_after_a_restart_of_the_leader` and `learner_without_an_address_is_reported`.

**Cost.** Such a promotion waits up to 100 ms for the shards' statuses, and for a shard that lacks the replica's address until it has it.
