# A sole replica that moved behind NAT

**Found by.** A model-run review of the [inventory of a move](f63-moved-sole-replica.md). Both cases were then reproduced.

| symptom | cause | fix | test |
|---|---|---|---|
| `kiroa up` never restarted the replica if it crashed before a peer had dialed it. | The node records its move only after that dial, but recovery had removed the inventory, for which `up` then waited. | `up` accepts the record of a verified copy, as the node does. | `up_restarts_a_moved_replica_behind_nat_that_no_peer_has_dialed` |
| `kiroa cluster release` ran on the new host, where it gives a partial copy an inventory that the copy passes. | It recognized the new host only by a local address. | It also refuses a host's bundle that has the node's current key. | `release_is_refused_on_the_new_host_behind_nat` |

**Cost.** None. A whole cluster directory has every key, so behind NAT it still identifies no host.
