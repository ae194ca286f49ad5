# Power loss on separate machines

## Problem

SIGKILL keeps the page cache, so no process test shows that an fsync is in the right position. The
simulated disk does, but only under our own model of a file system. Host bundles and a real network
had never been run either.

## Method

Six AMD EPYC virtual machines, 2 ms apart, ext4: three with 8 cores for the state nodes, two with 4
cores for 2 coordinators and 16 shards, and one for the client, which never lost power. A power loss
kills every process without closing its connections and discards the writes that were not synced. The
cluster ran from the bundles of `kiroa init --state-hosts A,B,C --hosts D,E` under `kiroa up`,
with 50 million keys, 4 partitions and 20,000 `uniform` transactions every 300 ms.

Resubmission could hide a loss, because a block that is executed again gives the same result. So the
client never sent an acknowledged block again, and worked in episodes. `kiroa submit --timeout 1500ms`
ended after 30 blocks or at an outage. With no submitter alive, an *audit* then waited for
`kiroa status`, and required a committed height of at least the last acknowledged one and the
reference's root at that height.

## Results

| power losses | 3 replicas | 1 replica |
|---|---|---|
| one state host | 8 | 3 |
| one host with a coordinator and 8 shards | 2 | 0 |
| all three state hosts | 4 | 1 |
| all five hosts | 10 | 5 |
| **total** | **24** | **9** |
| of these, while state nodes were loading a checkpoint or the genesis | 3 | 1 |
| of these, during a transfer to a wiped host | 2 | 0 |
| acknowledged blocks, all with the reference's hash and roots | 1,704 | 387 |
| audits below the acknowledged height or with a wrong root | 0 of 63 | 0 of 29 |
| outage after a loss of all state hosts, with a restart 1 to 3 s later | 2.8 to 6.2 s | 2.2 to 3.8 s |

The outage row leaves out two double losses (5.7 and 11 s). For the last 13 losses with 3 replicas,
and for all with 1, `storage.checkpoint_log_percent=0` and a 1 MiB minimum made a checkpoint due after
a few blocks, so checkpoints ran almost without a pause and most of those losses interrupted one. With
1 replica the disks were also limited to 1,000 operations a second to widen the fsync window. At the
end of the run with 3 replicas, all 1,704 blocks were submitted again and returned the recorded results.

No defect was found. A state host usually reloaded its 50 million keys in 1 to 3 s; one load was still
running after 3.6 s.

**The check can fail.** In a last run with 1 replica, a preloaded library made `fsync` and `fdatasync`
return without effect. After the next power loss the audit found height 387 committed and 415
acknowledged.

**What it does not show.** On these machines any fsync also saves all earlier creates and renames, and
a 4 KiB block is never half written. Directory syncs and torn sectors are covered only by the simulated
disk. The hosts of one loss lose power within about a second, not at one instant.

**Latency.** With 3 replicas the median was 99 ms, on hosts with half a core for each shard, and 6
blocks took over 300 ms: three when a coordinator's host lost power (466 to 608 ms), one just after a
restart of all state hosts (416 ms), and two when replicas of one partition on two hosts stopped on
full disks within 0.4 s (443 and 593 ms).

## Full disk

| replicas | disks filled | result |
|---|---|---|
| 3 | one host for 50 s, a second for the last 28 s of them | 14 exits, each naming the file and `No space left on device`; commits continued, and every replica voted again |
| 1 | one host for 18 s, followed by a power loss of all hosts | the node stopped 7 times; the height stayed at 345 with nothing acknowledged, and continued once there was space |

The first node stopped only 22 s after its disk was full, because log segments and checkpoint files are
overwritten in turn and need no new space. Between its exits the single replica is loaded and reports
ready, since it writes nothing until the next block. Free space therefore needs its own alert.

## Repeated after the redesign

At `2f7c7a1`, with the audit committed as `benchmarks/scale/audit_durability.py`, 50 million keys, three replicas and
continuous checkpoints. Three hosts held the replicas, and six the shards and coordinators. Of the 20 losses, 11 hit
all nine hosts, 2 the three state hosts and 7 one state host; two of those overlapped, which left one replica. Four came
1.5 to 3.1 s after a restart, and two during a transfer to an emptied host. The replicas completed 33 checkpoints in between.

All 620 acknowledged blocks had the reference's hash and roots, and none of 26 audits was below the acknowledged height.
After 5 of the 11 outages the cluster was one block above it: that block was durable, but its answer was lost. An earlier
series at `7e105bb`, checked by `kiroa-checker record`, had only 50,000 keys and blocks of 2,000.

## Repeated with a paged state

The question was whether merges, segment deletion and log reuse survive a power loss. [The manual](../docs/performance.md#power-loss) has the set-up.
Every loss hit all three hosts. 42 audits followed an outage, and none was below the acknowledged height or had a wrong root. No replica logged a damaged file.
With a preloaded library that disables `fsync` and `fdatasync`, the audit found height 3,353 committed and 3,433 acknowledged. Only reads use `O_DIRECT`.

Two set-ups were wrong:

- The volume that drops unsynced writes is a loop device, and served too few direct reads for 3,000 cold transactions every 60 ms. Episodes then ended at the
  client's timeout instead of a power loss, so that series was discarded.
- The first 23 audits had `storage.memory_bytes` at 256 MiB. One replica's index then outgrew it, and that replica stopped with the documented error. Its peers had restarted, so they
  waited for it, and the 24th audit timed out. After 12 further losses and an increase to 320 MiB, the cluster was 53 blocks above the last audit, with the right root.
