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

**A regression.** A coordinator knows no revision from before its start. After its restart, one shard that had missed any revision thus prevented every promotion, and a model-run test of the fix stopped commits with two healthy replicas.
A replica now skips the wait if none leaves and it is the target's third or fifth voter, which does not raise the majority. `demoted_replica_votes_again_after_a_restart_although_a_shard_lacks_a_revision` shows it.

**Wrong guess.** At first it sufficed that the present voters were a majority of the target. An increase from three to five then left a stale shard exactly a majority, and one loss stopped commits.
`replicas_that_raise_the_majority_vote_only_once_the_shards_have_their_addresses` shows that.

**Cost.** Such a promotion waits up to 100 ms for the shards' statuses, and for a shard that lacks the change until it has it.
