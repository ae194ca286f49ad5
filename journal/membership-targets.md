# Membership changes through a target in cluster.toml

## Problem

A move reused a replica's name, and a sole replica's directory was copied by hand. Three known ways to lose blocks
remained after release markers, move counts, inventories, a watch for renames in `kiroa up` and
`--old-processes-stopped` had been added. The replica count could not change at all.

## How a change reaches the leader

| option | result |
|---|---|
| A gRPC call that asks the leader for a change | Not built. The request would need its own durable home to survive an election, and the addresses and keys need the file anyway. |
| The file states the target, and the leader changes the records towards it | Chosen. A crash needs no code of its own: the next leader reads the same target. A record stores the revision, so an older file reverts nothing. |

The tolerance is not a key of the file. It follows from `replicas`, and a second value could only contradict it.

## Who raises min_tolerance

Membership rule 6 needs a write to every host after the final record is durable.

| option | result |
|---|---|
| `set-replicas` writes it at once | Wrong. A sole replica that restarts during the copy is unverified with `min_tolerance` 1, so `{A}` has no quorum, and the change can never finish. |
| Each replica stores it beside its data directory | Not built. It is one more marker file, and a restore of `data` would take it back with the disk. |
| `cluster wait` writes a second revision | Chosen. The same revision drops the addresses of leaving replicas. With bundles it costs a second publication, and an operator can omit `wait`, so an alert reports an incomplete change. |

A decrease needs no second step for safety: one revision lowers `min_tolerance`, and the leader lowers the tolerance
once the remaining voters report that value.

With bundles, `wait` succeeds before the second revision is published if that only drops addresses. A script for the
earlier move procedure, which publishes once, would otherwise time out.

## The history id in relayed frames

The design puts the id in handshakes and in relayed frames. Only the handshake has it. A transport keeps one id for its
life, and a relayed frame crosses two of the relay's connections, so a check in the frame could never fail.

A mismatch stops neither node. Histories are not ranked, so an old host that returned could otherwise stop the current
cluster. Both log the remedy and set a gauge.

The partition count left the ALPN string for the same message, where it is still compared, with a readable error.

## Wrong guesses

- `history_id` was first written in every file. Tests that open released data replace `cluster_id` in a new file, which
  then named another history. The key is now absent while it equals the cluster id, as in versions 1 and 2.
- The current target looked sufficient for a released directory's implied record. After a change it is not, so the file
  keeps `initial_replicas`.

## One name rotated in two copies

Both copies gave their key the same generation, and a revocation names only generations. Refusing any other key from the
rotation on would cut a holder off before its new key arrives. Instead `revoke --previous` pins the fingerprint of the one
key that remains valid in the lowest valid generation. Nodes already refuse a file that lacks a generation that they have
loaded, so this covers every key that was published. The certificate states its fingerprint as a DNS name, because gRPC in
Python can check nothing else.
