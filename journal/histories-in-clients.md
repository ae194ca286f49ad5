# Histories and parents in the clients

## Problem

A recovery revoked commits under the cluster's own identity. Both feeds therefore checked each answer against
a majority and compared log epochs, with probes and hedged connections for silent peers. Each fix added a case,
and a paused replica whose peers were down still served given-up blocks. Separately, a block without a named
parent followed whichever block was final. The guess for interleaved blocks gave block 861 of one recorded
history a final `conflicting_block` about a rival at height 860.

## The history id

| option | outcome |
|---|---|
| A field in each request message | Rejected: one check for each call, and a new call could omit it. |
| The id in ALPN or the server name | Rejected: a failed handshake looks like a failed node, so clients would retry. |
| A request header, checked with the credentials | Chosen. It covers streams too, because a node restarts to change its history. |
| No header means the first history | Rejected: Prometheus, health checks and released gRPC programs would fail after a recovery. The cost is that a caller without the header is not protected. |
| A cursor type for the feed | Rejected: a client option with the stored id serves feeds, result streams and submitters alike, and a new field in `BlockChanges` would break the documented pattern. |

One node's refusal does not show which side is outdated, so it is final only once every candidate has refused,
or at the timeout. A new id in the client's own directory is final at once.

The feed's majority check is gone. It had also told a subscriber that its replica lags, so a background request
for a random peer's height remains. The check of moves is gone too: a replica that has left cannot form a quorum.

The coordinator still confirms its epoch before it returns an earlier result. That is redundant for a client with
the new id, but keeps a cut-off leader from confirming a given-up block to a client without it.

## Parents

| option for the first block of a stream | outcome |
|---|---|
| Follow any final block, as before | Rejected: this is the cause. |
| Require `parent_lineage` | Rejected: it breaks every released gRPC submitter. |
| Also accept `acknowledged_height` | Chosen. Within a history, a committed height has one block, and the released rules already tell a client to send that height. |

A wrong guess was that only new clients lack a parent. 24 of 300 simulator seeds failed because its client submits
a block right after a `Finalize` without a result. It now names the lineage there.

A new library client takes the committed block as its parent, because its caller gives it nothing else. A caller
that must exclude another chain passes the lineage.
