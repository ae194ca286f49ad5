# A node that was started on another host ran as a second process

**Found by.** A model-run test of the operator's procedures.

**Symptom.** From a directory with every host's keys, `kiroa node` started a moved replica on its old host. Peers
without the change dialed it there, so one name had two voters with valid keys.

**Cause.** A node listens on every interface, and nothing compared its host with the machine. That comparison alone
cannot decide, because a host's address is not local to it behind NAT or in a container.

**Fix.** A node exits with 78 if its host is not local and another host with keys or a bundle in the directory is.
In any other case in which its host is not local, a shard or replica dials nobody until a peer has dialed it. The
dialer sends the latest generation that it knows of that node. A move revokes the earlier ones, so a valid generation
shows that the dialer used the current address; other dialers are refused until then. A sole replica records its
`move_count` only after that. An admin's request for disk evidence with a valid generation counts too, since `kiroa recover` may run without a
coordinator.

A model-run test of this fix still lost a block in two ways. Any request for evidence had counted, also that of an
outdated client. And a host had counted as local if a socket could be bound to it, which `ip_nonlocal_bind` permits for
every address; it must now be the address of an interface.

**Tests.** `client_without_a_revocation_does_not_confirm_the_address_of_a_replica`,
`address_that_can_be_bound_but_is_on_no_interface_is_not_local`,
`node_does_not_start_on_another_host_than_its_own`,
`node_at_an_unconfirmed_address_joins_only_after_a_peer_with_its_move_has_dialed_it`,
`replicas_behind_nat_commit_blocks_and_are_recovered_without_a_coordinator`.

**Cost.** Four bytes for each connection, and up to 2 s at a start for slow lookups. Behind NAT, shards and replicas
connect to each other only once a coordinator runs. No peer dials the first coordinator, so a second process of a
coordinator can still start; elections keep the two apart.
