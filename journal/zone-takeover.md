# The takeover from a lost zone

## Problem

While everything that the leader's zone sent was lost, the slowest preloaded peak block took 1,653 ms on the production layout, and 7 were late. The goal is 600 ms and 2.

A second run there, with logs, took 766 ms with 3 late blocks. No log of the first exists, and none of the runs below repeated it without an earlier backlog.

| ms after the block's scheduled time | event |
|---|---|
| about 160 | the standby's links report the zone's replicas; it asks the shards |
| 235 | they report the zone's shards |
| 325 | the client's report starts the election, 25 ms before the lease would |
| 348 | the new leader has the block, and requests the runs of the lost shards |
| 451 | the last run has arrived |
| 638 | it is verified, on a shard whose host stole most of its time |
| 722 | the block is committed |

`benchmarks/zone_faults.sh` repeats the fault in network namespaces. It showed three further waits:

- A standby's links to the shards keep the round trip of their last use. After it had led during an earlier fault, they reported dead shards only after 260 to 430 ms.
  Its first blocks were then placed on them, and needed polls and backups.
- A new leader assumed 10 ms for each MiB, so it polled a peak block only after 1 s. Any further delay in its first block would give about 1,650 ms.
- A standby's lag adds up to 750 ms to every cause of a takeover. Without a third replica, each delay of the other two is lag. With the nodes short of cores, elections
  began 476 to 529 ms after the fault although the client had reported it after 265 to 297. This or the previous wait may explain the first run.

## Changes

| change | effect |
|---|---|
| A standby asks all shards and the leader as soon as a replica misses a round. A shard that stays silent while most answer counts as unreachable. | The first attempt avoids the zone's shards, whatever the links' estimates. |
| It takes over if the leader is silent too, together with a minority of every partition. No margin applies. | The election starts about 50 ms after that request instead of at the end of the lease. |
| A new leader polls its first block after 300 ms, and its first sample replaces the initial estimate. | The second block is polled at twice the time of the first. Before, the estimate took about 20 blocks to fall. |

A shorter lease for all faults was rejected before: a healthy leader paused for 225 ms. The lost replicas show that more than one process has failed.
The wait grows by twice the lag and not by eight times, because the hosts' stolen time alone often gives a lag of 20 to 30 ms.

## Results

The production layout's processes on one quiet machine with 32 cores, preloaded blocks of 300,000 every 300 ms, late messages, and two faults in each of three alternating runs. Every root was verified.
The second build has the first two changes in their first form, which still waited for the links' report of the replicas and for the margin.

| build | slowest block of each fault in ms, and the late blocks |
|---|---|
| `36d0cf22` | 448 (2), 590 (2), 611 (2), 634 (2), 642 (3), and 1,565 (11) in a run that already had a backlog |
| with the changes | 354 (1), 362 (1), 447 (1), 476 (2), 576 (2), 609 (2) |

That form took 692 ms on the production layout with very busy hosts, and 9 blocks were late, 8 in the 6 s of the fault and one after it. The shards were known as silent 143 ms before the election,
because one link reported its replica late; the committed form does not wait for that. It was not measured at peak load. With blocks of 6,000 on 6 cores, four elections began 109 to 136 ms
after the fault, and the slowest blocks took 131 to 226 ms. In the slow peak blocks that were read, one of a
partition's two remaining replicas ran on a host that stole its time.

## What remains

- **No spare replica.** Without the zone, every block waits for the slower of two replicas in every partition.
- **The lost batches.** A third of the block is uploaded and verified again, beside the same work for the next block. From the election to the commit, that took 290 to 400 ms.
  Only a second copy of every batch would avoid it; see [duplicated steps](duplicated-steps.md).
- **The zone's return** made 2 to 7 blocks late on that machine in both builds, by up to 674 ms. Four replicas then catch up on the same 32 cores, which is the probable cause.
  On separate machines it made one block late, by 83 ms.
- A zone whose replicas do not cover every partition still costs the lease.
- In the simulator, one pause of 150 ms ends a leader's epoch in 5 of 8 seeds, through the older rule for a slow leader: the two rounds after the pause report it as latency.
  [That is fixed](one-pause-deposes-a-leader.md).

## A census that the leader never answers

Reading suggested that such a census makes the standby ignore a later reset of the leader's connection, because `handle_reachability` takes it for the timeout of the request.
It did not occur in 56 seeds of `margin_does_not_delay_the_takeover_from_a_crashed_leader_after_an_outage_of_the_standby`, so nothing changed. The probable reason is that the end of the outage starts another census.
A reset is still not reported while the link already counts the leader as unreachable. That costs at most the margin.
