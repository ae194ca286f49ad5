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
| A healthy cluster elected twice. | 3 named scenarios | A path probe reached a shard before it knew the voters and got no answer, so the leader looked slow. | The shard forwards pending probes when its voters change. |

## Wrong guesses

- The model first found no loss without the minimum voter count. A sole voter with tolerance 1 forms no quorum after a restore, so no election drops the block, although no disk has it. That is now part of the property.
- The scenario for known incarnations first passed without the rule, because it ended before the deposed leader's 2 s wait for other nodes.
- The first of the false commits looked like a checker that discards lost disks too early. Keeping them changed nothing.
- Seeds that stop a second replica 1.5 s after the first failure stalled. Tokens covered that case, but a demotion takes 2 s and a leader, so these seeds now wait 2.5 s.

## Open failures

| seeds | symptom | diagnosis |
|---|---|---|
| 2939 | A verified replica's files hold no state. | Probably the checker: a first verified status that is sent after an installation clears `is_detached`. |
| 80002292 | A submission gets `UnknownVersion`. | Probably the checker, which does not expect that error for a named parent. |
| 1543, before the two fixes above | An interrupted recovery cannot be repeated. | One partition had committed the target when the other's only source lost its disk. The fixes only changed this seed's timing. |
