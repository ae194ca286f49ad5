# How a client learns of new coordinators

## Problem

After a coordinator was moved or replaced, a client with the old bundle polled the old addresses until its timeout.

## Options

| option | why not |
|---|---|
| Put the list in the coordinators' status. | A client that was idle or down during the change reaches no coordinator. |
| Fetch the whole `cluster.toml` from a node. | It has the history id and the revocations, which a client must take only from its operator. |
| Ask every node, all the time. | Each client would hold a connection to each node. |
| Ask four random nodes each second while no leader answers (chosen). | |

A list replaces only one with a lower revision, so a node that missed a change cannot undo it. The call carries the
client's history id, and a learned address must still present that coordinator's certificate. The list stays in memory,
because a bundle may be read-only. With a third of the nodes lost, a round reaches none with a probability of about 1%.

A Rust client that knows a single coordinator starts asking only when its connection fails, so a paused one delays it
until the keepalive times out.
