# Replication and coordinator election

## Problem

A block is committed only if every partition holds it, each on a majority of replicas, and a disk can
return empty or as an old copy. The commit must cost one fsync and no extra round trip.

## Options

These were compared by reasoning. Only the last was built.

| option | reason |
|---|---|
| A Raft group for each partition | Outputs would pass through a leader, which adds a hop and puts one replica on the critical path. An atomic commit across groups would still be needed, and Raft assumes that a disk never goes back in time. |
| An external lock service for the coordinators | Another system to operate, and replicas would need the epoch check anyway. |
| Viewstamped replication with the coordinator as the only leader | Execution is deterministic, so replicas need no agreement on values, only on the chain of block hashes. Shards can send outputs to all replicas at once. |

## Old disks

The hard case is a replica that acknowledges a block, is restored from an older copy, and then forms a
majority with a replica that never had the block. Nothing on the disk shows this, so every restart is
treated as suspect: the replica votes only after the active coordinator admits it, or in an election in
which its whole partition answers.

The price is availability in one case. After every node has restarted and one replica stays down, the
cluster waits, although two intact disks are present. `--trust-disk` lets the operator assert what the
protocol cannot know. Trusting by default was rejected, because its failure is a silently lost commit.

A coordinator that is paused and deposed could still refuse a valid block, or serve an old record as
the latest, from its own memory. Refusals and latest reads therefore wait for one round of heartbeats.
Commits do not: the replicas' acknowledgements already carry the epoch.

## What went wrong

- The election waited forever for a log that only one unresponsive replica held
  ([simulator](simulator.md#bugs-found-in-the-system)).
- A pipelined block could commit after its predecessor was refused ([client](client.md)).

## Evidence

The [mutation check](simulator.md#mutation-check) covers the commit, promise, admission and election
rules. Random faults alone missed six of those mutations; they needed stricter checks, and scenarios
with many short epochs and bare majorities.
