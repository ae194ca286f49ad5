# K58 to K62: blocks that miss the cadence under lasting faults

**Found by** the simulator. The scenarios are in `slow_paths/cadence.rs`.

## K60: a client that reaches neither a host nor its backup

**Cause.** Small blocks use few shards, and each of three waits added up to 160 ms.

| cause | fix | failing seeds |
|---|---|---|
| | | 1 of 100 |
| A poll asked only the hosts of the overdue block, so each later block on another unreachable shard waited for two polls of its own. | If that block may lack a run, the poll includes the hosts of all such blocks. | 5 of 600, in a first form that began with the second poll |
| A missing run was requested again only after 120 ms, which is the second poll. | The first poll does so. | 1 of 600 |
| The backup was any other shard, although no probe tests the client's links. | Without evidence from the block itself, it is the shard that a sender has reached last. | none of 1,000 |

The real client skips a request while that upload is open, so against dropped packets only the last fix helps it.

**Test.** `run_reaches_a_slice_in_time_if_the_client_is_cut_from_its_host_and_its_backup`, which was an expected failure.

**Cost.** A run that arrives during the first poll of an overdue block can be uploaded twice.

## K58: shards that all drop each other's data (open)

It fails in 5 of 700 seeds; in the one that was read in full, the first block that needs messages between shards came late. The fault selects session messages, so no probe can show it. A link finds it after 10 losses,
which took over 60 ms, and the next poll reports it. Four shards need three such steps.

**Tried.** A shard sent its status as soon as another became unreachable, which removes the wait for the poll. That left 4 of 600, against 5, and would report every brief outage at peak load, so it was dropped.
What remains is a lower limit of losses, which would suspect shards under ordinary loss, or a retry on a single shard, which cannot carry a peak block.

## K59: a leader that is slow only under forwarded runs (open)

It fails in 1 of 100 seeds. The leader is replaced in all of them, but only once its link has a queue: in the failing seed after 1 s. The late block then spanned the takeover and two retries for missing runs.
No change was tried. An earlier takeover needs a measure of the leader's rate while it is idle, and stricter rules have deposed healthy leaders before.

Seed 58049940 at `76f4faac` is the same case. The leader's link had 2 Mbit/s for 0.7 s without a block, and then got a burst of 20 whole blocks. The first was planned after 61 ms, but its programs
queued behind the later blocks' runs and heartbeats, with 99 kB pending at the end. The standby took over 276 ms after the burst began. Dropping heartbeats [behind a queue](heartbeats-fill-a-slow-link.md) would have started later than that.

## K61 and K62 (open)

No change was tried. A shorter wait for a starved leader (K61) would let [one pause](one-pause-deposes-a-leader.md) depose a healthy one. A shorter margin of an overloaded standby (K62) [caused elections](failure-detector.md#wrong-guesses).
