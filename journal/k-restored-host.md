# K3: a host that is restored with its own `cluster.toml`

**Found by** a review, and shown on processes by a model-run test of membership changes.

**Symptom.** A host with a coordinator, a shard and the sole replica was copied. The partition grew to three replicas. The host was then restored from the copy, elected alone, and acknowledged another block at a committed height.

**No complete fix exists.** Take a cluster that never grew and restarts, and the restored host while it is cut off from the two others. Every file, process and message on the host is the same in both runs, and so is a client
with the old bundle. The first must commit, so the second does. Only evidence from outside the host can tell them apart.

| outside evidence | verdict |
|---|---|
| A client's acknowledged height | It was already checked, but a new client has none. |
| **A client's `cluster.toml`** | Done in both libraries. `min_tolerance` rises in a revision only after every record has that tolerance, and a record lowers it only under a later revision. A leader's record with a lower tolerance *and* an earlier revision is therefore from before the increase, and the client does not use that leader. |
| A newer replica that dials the host, with a certificate for an unknown name | Not built. The election takes milliseconds and would win the race, unless every start of a sole replica waited for peers that it has never heard of. No wait is long enough for a cut link. |

**Tests.** `p3_client_with_the_current_bundle_refuses_a_host_that_was_restored_from_before_an_increase` and `test_client_refuses_a_leader_from_before_an_increase_of_the_tolerance`.
`p3_host_that_was_restored_from_before_an_increase_does_not_lead` shows what remains, and is expected to fail.

For a client that found its leader before the restore, [the leader makes that check](n-running-client-accepts-restored-host.md).

**Cost.** None: the client already polls that status to find the leader.
