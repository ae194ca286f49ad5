# F1: the old process of a moved replica still voted

**Found by.** A model-run test of operations.

**Symptom.** The old host returned without the change. Its coordinator acknowledged five blocks on one real replica
and the revoked process, and a different block later committed at the first of those heights.

**Cause.** Quorums count names, and only each TLS connection enforced a revocation. The old process with one peer, and
the new process with the other, were disjoint majorities.

**Fix.** Statuses carry the lowest valid generations of the partition, once the node has synced them. A coordinator
takes the highest values and ignores a replica below them. It admits a replica only after a voting majority without
it, or all other replicas, report that replica's value, and only if the replica has the values of its peers. Any
majority with the old process then has a member whose statuses void it. The alternative, in which replicas drop the
heartbeats of an outdated coordinator, would pause commits during every publication. Shutdown tokens are bound to the
generation, because a copied disk would otherwise vote without an admission.

**Tests.** `p3_old_process_of_a_moved_replica_forms_no_majority_with_a_peer_that_has_the_change`,
`p3_moved_replica_does_not_vote_while_a_peer_lacks_the_change`, `p3_token_is_void_after_a_move`, the tests of
`coordinator/src/replicas/generations.rs`, and moves in the random seeds.

**Cost.** A few bytes in each status (protocol 5). A key revocation cannot be told from a move. After either, that
replica's admissions need a status from both peers, and a replica on a host without the change is not admitted. A
revocation between a clean stop and the next start voids its tokens.
