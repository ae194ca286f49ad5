# A preloaded batch's values are read before its block

## Problem

On 31 machines (`36d0cf22`), a preloaded peak block had its last values 11.6 ms after the manifest on quiet hosts, and after 13 to 30 ms on noisy ones. Each slice read two replicas of each partition to hide
a slow one, which made 5.6 MB of replies. Once [the plan](summaries-before-ordering.md) leaves with the assignment, the reads are the only wait before execution.

[preparation.md](preparation.md) rejected early values because keys are most of a read's bytes, and because the reads ran beside the plan. The first reason still holds, but the cost that matters is the round trip to the slowest
of twelve replicas.

## Options

| question | options | choice |
|---|---|---|
| At which version? | The last staged one; the last committed one. | Committed. It is about 15 ms later, when the replicas have finished hashing, and every heartbeat already names it. The leader sends one at once after a commit that leaves no final block. |
| A block commits in between. | Correct the values by its changes; read again. | Read again, at three versions at most. A correction needs the replica to remember each batch's read, and saves only bytes outside the critical path. |
| What names the values? | The version; the version and the epoch. | Both. A version can have another outcome in another epoch, if its block runs on another build. |
| The request overtakes its keys, which take the other connection, or the replica is not there yet. | Refuse and retry; wait. | It waits, within 512 requests and 16 MiB. There is no refusal: the shard repeats an unanswered request once, at another replica and with the keys. |
| Blocks overlap. | Read at the chain's read version; read nothing. | Nothing. The reads of a backlog wait for no one. |
| Paged replicas? | | They take no part. They open the buckets of stored keys anyway, and a repeated read would cost their disks more. |

A replica runs one such job at a time, on the threads of queries.

## The output could overtake the confirmation

An output has indexes in place of keys only for a replica that has confirmed the stored keys within the attempt. That round trip used to end long before the first output. With early values it need not, and the trace showed
what whole keys cost: 100 KB in place of 15 for each early output. So such a slice holds an output that needs no reply until all its replicas have answered, for 10 ms at most. Its request never waits.

A confirmation before the ordering would also save 24 small messages for each slice. It was not built, because a replica that has evicted the keys would then need a way to ask for the output again.

## What it costs

- A batch that waits for over three commits is read three times in vain, and then as before. One read has half the bytes of the two that it replaces.
- A batch with fewer than 1,024 keys in a partition carries them in the early read, so its outputs there have whole keys.

The measurements are in [summaries-before-ordering.md](summaries-before-ordering.md#results), because neither change gains without the other.
