# Splitting the partitions under load

## Problem

All replicas of a partition reach a limit of memory or disk at the same block, and the only remedy was a second cluster from a snapshot, with new
credentials and a new feed. A split must delay no block by more than 300 ms, and survive any single fault at any step.

## Options

| option | why not, or why |
|---|---|
| Joint consensus over three sets, the first outline: children vote with their parent, and elections select a record for each key range | Children would be on the commit path, so shards would build outputs for two layouts, or children would unpack their parent's. Every partition would have its own half-finished state, and an election would combine records of two layouts. |
| Grow each partition to two full sets of replicas, which then drop half of their keys | It needs no filter in the transfer. But a process would change its name, which its certificate has, and its store, log and headers would change their key range while it runs. Each new host would need room for a whole parent. |
| Keep the partition numbers, as linear hashing does | Partition order is key order in roots, snapshots, the feed and the released API. |
| A new history, as in a recovery | Every client would get `other_history`, and nodes restart for it. |
| **Seal and hand over** | Children only copy commits, with the transfer and catch-up that exist. One record of one partition is the decision. The children then are an ordinary cluster, and start with an ordinary election. |

The cost of the last is a gap without commits. It has one record on the children, one on the first parent, and an election: four fsyncs in a row. In the first run on real
processes, on an overloaded machine, it took 38 and 68 ms. That leaves no reason to pay for joint consensus.

The pipeline is not drained. Blocks in flight are dropped with the epoch and resubmitted, as at any takeover, so the pipeline has no code for splits, and a shard
sees one layout in an epoch.

## Rules that the model needs

`crates/types/tests/split_model` finds a lost commit without each of these, and none with all.

| simpler variant | loss |
|---|---|
| Elect the children as soon as they have caught up, without a seal | The parents' leader commits one more block. |
| Seal once the children are nearly current | They start without the last block. |
| Elect the children once the seal is issued or seen | Another coordinator elects among parents that lack it, and commits. |
| Let an election under a seal commit its prefix, as any other does | It commits a block that the parents logged during the pause and the children never got. |
| Let any pending record elect | A child that was moved before the seal elects alone, after its successor has committed. |
| Keep admitting children after the seal | The sealing leader is never deposed among the parents, so it verifies a child that lost its disk after the children committed. |

The split has its own model, with atomic elections. The existing one takes 40 s with five replicas at most, and a split of three needs six.

All children must have the origin, not a majority. That is not needed for safety, but with one child still copying, the loss of a second would stop the cluster right after the seal.

## Names

`state-1-0` has the upper half of the keys, and its child's partition 1 has the second quarter. The first idea was to give children any unused index and look their layout up in
`cluster.toml`. Then the transport, the relays and the simulator's checker would each need that file to know who may talk to whom. With 1,000 indexes for each layout the name suffices. A partition can therefore have
at most 1,000 replicas between two splits.

## What a child cannot know

A header stores the partition's root, and a block the digest of its changes. A parent can compute a half's root only for a retained version, and the digest only with the old state, because the
log names most keys by rank. Storing both halves' roots would not fit the header's slot, and would not help for older heights. So both are zero in a child's copy, unless the version is retained. The check that
matters is the leader's: before the seal, the children's own roots must fold to the state root.

The write set needs no state to be cut, since ranks refer to keys with the same 40 bits. Segments of a whole stripe are encoded again, or each split would halve the number of stripes.

## Mistakes that the simulator found

- The leader sealed with attempts still live, and reported the timeouts of a pipeline that it no longer advanced. Time stood still in 2 of the first 150 seeds.
- A child had logged a commit that no parent had logged yet, and the leader crashed. Each successor stepped down because a replica was ahead of it, before it could adopt that block. A child's watermark is now no reason to step down.

## Recovery

`kiroa recover` must pick one layout while the handover may be running. It detaches both, and recovers the children only if one has a serving record. If the parents are sealed and a child has no quorum, each absent child is an
objection, because it may have later blocks. Refusing a recovery during a split was no option: a copy of billions of keys takes long enough for a majority to be lost.

## Separate hosts

On one machine, the children share cores, a page cache and a disk with their parents, and the copy crosses no link. The question for separate machines is whether a block takes over 300 ms while
the parents send their state, or while the children take over.

That question is open. The one attempt, on seven machines, measured nothing: its script copied the bundles with a program that the machines lacked, so no split began.

These runs had every process on 4 cores of an overloaded machine, and 1% of the messages 2 s late. Every root equalled the reference's.

| run | from the pause to the new epoch | slowest block, same hosts | slowest block, new hosts |
|---|---|---|---|
| development build, 2,000 transactions, 500,000 keys | 38 and 68 ms | 229 ms | 1,029 ms |
| release build, 200 transactions, 20,000 keys, three runs | 103 and 141 ms, in two second splits | 205, 182, 259 ms | 489, 653, 564 ms |

So the limit was missed there. Where the logs were read, the slowest block came before the pause, while 12 children started on those cores. But the block that met the pause of 141 ms took
389 ms, and one without any split took 438 ms. The runs thus show neither that the limit holds on separate hosts, nor that it fails.

On a 32-core machine that ran nothing else, all six splits at base load [met the limit](../docs/performance.md#membership-changes-splits-and-takeovers).

## Checks

3,750 seeds pass with 940 completed splits, and 149 elections under a seal. The simulator catches each of the six mutations in the group `splits`. The missing deadline of the pause survived at first, because a paused child also stops
answering, which ends the pause too. The test now also stalls a child's log. Two further rules of the model, for electable records and for admissions after the seal, were removed for fewer than 200 seeds
with splits, and no seed failed. Only the model shows that they are needed.
