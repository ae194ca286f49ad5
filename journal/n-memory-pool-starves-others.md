# The memory pool let one consumer starve the others

**Found by** a model-run test of the limits, after the [pool](memory-pool.md) was added. `71430b70` had none of the three, and exceeded its memory instead.

| how it showed | cause | fix | test |
|---|---|---|---|
| One paused feed reader stopped every other client's feed. | Only the first response of *all* clients was granted at any size. | Each client gets one. | `unread_responses_of_all_clients_are_bounded_by_the_pool_or_one_for_each` |
| A paused reader caused 8,707 retries in 112 blocks. | Its response filled the pool, so the replica dropped the outputs of every block but the lowest. | The feed counts with at most half of the pool. | `unread_response_above_the_capacity_leaves_half_of_it_to_the_blocks` |
| The seventh of a chain of proposals never got a result. | Without room, the replica waited for a commit, which no proposal gets. | Proposals are exempt, and the leader's window bounds them. | `chain_of_proposals_is_staged_without_room_in_the_pool` |

The common mistake: "wait for room" is safe only if something that does not depend on the waiter frees it.

**Cost.** A node can exceed its limit by one answer for each feed client, and by proposals whose keys all fall into its partition, because the window assumes an even spread.
Ending the exemption of proposals at a bound would only bring back the third row. The replica would have to report its excess, so that the leader answers `busy`.
The better fix for the first, ending a response that stays unread, needs a timeout in the HTTP/2 server and was not tried.
