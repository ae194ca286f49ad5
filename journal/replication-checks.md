# Checking membership changes and recoveries

## Problem

Each rule of replication matters only in a schedule of four or more coincidences. Random faults seldom complete one, so a check for lost blocks alone would pass with a rule removed.

## Choices

| question | choice | rejected, and why |
|---|---|---|
| When to fail | When a loss becomes possible: at a verification, at an election, and for every subset of synced disks that is a quorum. | Waiting for the loss needs a further restore and election. |
| Quorum arithmetic | The simulator counts voters itself. The model calls the production functions. | With the production functions in both, the simulator's checks would share their defects. |
| Timing of faults | At the joint record, the final record, a verification or an installation. | A change lasts milliseconds, so faults at random times miss it. |
| Model checker | `stateright` with symmetry reduction: about 220,000 states a second on one shared core, in the test profile. Its 1,335,514 states for two partitions equal a separate prototype's count. | A search of our own is more code, and the bounds fit 40 s without it. |

## Bugs found

| symptom | frequency | cause | fix |
|---|---|---|---|
| A replica reported a commit that no leader of its history had made. | 2 of the first 3,750 seeds or fewer | Between an installation and its publication, both histories share a transport, and catch-up did not distinguish them. | A request names the history on the sender's disk. |
| An idle replica kept live attempts. | 1740, 3502, 80002735 | The leader dropped a spare from the record, and then only probed it. | A probe from the leader's own process ends the leadership and its attempts. |
| `kiroa cluster wait` would have deleted replicas that still voted. | 2 of 47,000 seeds: 90044740, 90048533 | A new leader with an older `cluster.toml` inherited a record of the newer revision, and compared it with its own target. | A target is reached only under the record's revision. |
| A replica copied a snapshot again and again. | 1 in 2,400 seeds, such as 90005854 | Its old disk had the record of a sole voter. A replacement keeps that record, whose load needs the log's extent, but had none. | The transfer writes the extent. |
| An interrupted recovery could not be repeated. | 1 in 7,800 seeds, such as 90000670 | One partition had committed the target when the other's only source lost its disk. | An installation only adopts blocks, and the first election commits them. |
| Clients got `stale_partition` although a voter had every block. | 90085126 | That voter was a spare, and spares were not counted. | Every replica counts. |
| A healthy cluster elected twice. | 3 named scenarios | A path probe reached a shard before it knew the voters and got no answer, so the leader looked slow. | The shard forwards pending probes when its voters change. |

## Wrong guesses

- The model first found no loss without the minimum voter count. A sole voter with tolerance 1 forms no quorum after a restore, so no election drops the block, although no disk has it. That is now part of the property.
- The scenario for known incarnations first passed without the rule, because it ended before the deposed leader's 2 s wait for other nodes.
- The first of the false commits looked like a checker that discards lost disks too early. Keeping them changed nothing.
- Seeds that stop a second replica 1.5 s after the first failure stalled. Tokens covered that case, but a demotion takes 2 s and a leader, so these seeds waited 2.5 s for a while. That was wrong: overload delays a demotion too (90081190). A stopping voter now asks for it, and the seeds wait 1.5 s again.
- A test of a starved leader failed at one of its 8 seeds, which looked like a regression. `3e42cad` and the redesign both miss its limit in 3 of 300 seeds, because the leader's reported latency is near the threshold. The test now bounds that share.
- Two known issues had one seed each, and any new message made them pass. Their tests now name the faults and search a range of seeds.
- A known delay had an unmeasured bound of 1,000 ms. Of 1,000 seeds, 8 miss 300 ms and none 400 ms, so the bound is 500 ms.

## Defects of the checker

| seeds | false report | cause | the check now |
|---|---|---|---|
| 2939, 90011577 | A verified replica's files hold no state. | The link sent a status from before an installation after it, which ended the checker's exemption. | Only a later process ends it. |
| 80002292, 90018980 | A submission gets `UnknownVersion`. | The checker did not know that a submission names its parent. | A rival of that version must be committed. |
| 90002403, 90003226, 90008601 | A submission gets `InvalidRequest`. | The simulator drops single requests of a stream, which gRPC does not. Dropping the rest too would test less. | That process must have missed the predecessor. |
| 80002735 | An idle replica has a staged version. | Only a leader may remove a logged block, and a replica outside the record has none. | Exactly its logged blocks may stay. |
| 90083954 | A quorum has a commit only from other builds. | No replica had yet reported the builds that a recovery installed. | They are read from the installed disks. |
| 96017646 | A read by digest gets an empty list of values. | The request asked for no values, so the reply was right. The checker resolved the digest when the request was sent; the replica does so on arrival, and another shard had sent equal keys before a replay. | It resolves the digest at the reply, and only among the keys sent to that replica. |

## Sweeps

Each sweep ended when fixes had replaced its build, so the counts are lower bounds. A seed takes 0.3 s of a core, with a flat profile; 100,000 need over 8 core-hours.

| first seed | seeds | commit | failures |
|---|---|---|---|
| 90000000 | 19,000 | `3b59c1b` | 25: endless snapshot copy 8, idle attempts 8, unrepeatable recovery 3, checker 5, cadence 1 |
| 90020000 | 10,000 | `e2d7668` | 5: idle attempts |
| 90040000 | 10,000 | before `e620f8e` | 4: removal of voters 2, unrepeatable recovery 2 |
| 90080000 | 6,000 | `407d381` | 3: late demotion, checker, false `stale_partition` |
| 90120000 | 2,000 | before `893fdae` | none |
| 0 | 3,750 | `5b34f5b` | none |
| 91000000 | 20,000 | `5b34f5b` | 2 |
| 96000000 | 18,000 | `6e5cce50` | 4: [read errors in an installation](n-transient-read-error-at-start.md#the-load-is-repeated-in-the-process) 2, [a hung peer](snapshot-transfer-waits-for-hung-peer.md), checker |
| 97000000 | 14,000 | `70b27b13` | 1: [a stop during a replacement](stop-during-a-replacement.md) |
| 98000000 | the 157 of 4,000 with read errors and a recovery | before `9d126483` | 1: [a stale storage handle](stale-handle-after-an-installation.md) |
| 97014000 | 10,000 | `9d126483`, before its rebase | none |
| 97030000 | 1,000 | `a0835d71` | none |

In seed 91006800 a spare staged a block as it left the record, and no leader told it to log or drop the block. Unlogged data was dropped only at a new epoch; it is now dropped whenever the replica has no leader.

## Exits after a corrupted frame

Nodes are assumed not to lie, and TLS rejects a changed frame, so only the simulator delivers one. A node that is told of
its removal or of other rules must exit. The simulator first accepted such an exit of any node at any time after any
corrupted frame, which would also hide an exit without that cause. It now accepts one only while the node handles the
changed message. The 11,000 seeds since `9d126483` need no wider exception.

## Open failures

| seed | symptom | diagnosis |
|---|---|---|
| 90005878 | A block misses 300 ms. | The client reaches neither the slice's host nor its backup. It is [fixed](k58-k60-cadence-cases.md), and did not involve replication. |
| 91013681 | A query gets `not_retained`, although one voter was not asked. | Probably: the leader's older `cluster.toml` lacks that voter, and `find_refusal` counts only configured replicas. |
