# The sweep of 500,000 seeds

## Problem

The goal is 500,000 seeds without a failure. The previous sweep, of 511,200 seeds at `122402e`, had 168.
**The goal is missed** in both the count and the failures.

## Results

All seeds were new, and every lasting fault had the limit of 300 ms. Each change to the nodes restarted the
sweep, on 32 cores that also ran builds and tests. Only complete ranges of 10,000 count.

| commit | seeds | count | safety | progress | cadence |
|---|---|---|---|---|---|
| `f441bb9` | 3000000..3120000 | 120,000 | 0 | 3028271, 3034947 | 3040768 |
| `cd634d5` | 4000000..4020000 | 20,000 | 0 | 0 | 0 |
| `ce5f1bb` | 4000000..4160000 | 160,000 | 0 | 0 | 4029384, 4110043 |
| `756bec4` | 6000000..6080000 | 80,000 | 0 | 6070827 | 6055887 |
| `9d6acb5` | 5000000..5200000 | 200,000 | 0 | 0 | 5056174, 5107429 |
| `2de75b0` | 7000000..7070000 | 70,000 | 7009298 | 7050639 | 7024802, 7036583 |

Columns with failures list the seeds. Seeds 5201536 and 7073680 also missed the cadence, in incomplete ranges. The row of
`756bec4` is from a separate run. About 11.5% of the seeds have a latency limit. A seed replays with
`kiroa simulate --seeds SEED --verbose` on its own commit only, because any new message changes its course.

| seed | cause, model-labelled | state |
|---|---|---|
| 3028271 | Each end of a link returned to the direct route and then adopted the other's relay, forever. | Fixed, with a test and a mutation. |
| 3034947 | The only replica with the adopted block lost its disk, which counted as no change of the quorum. | Fixed, with a test and a mutation. |
| 6070827 | An earlier host of a slice did not get its missing run. | Fixed before `2de75b0`. |
| 7009298 | A submission still waited after an earlier one of its stream got `ConflictingBlock`. The client later sent the same block on another stream and another parent, and its commit also answered the old submission with a result. Roots were right. | Fixed by [ending the epoch](f12-commit-after-refusal.md) that replaces a manifest. |
| 7050639 | A replica that had voted became unverified without a restart, after it copied a snapshot. The leader and two of five replicas failed at that time, so no quorum could admit it. | Fixed: it [keeps its vote](f51-vote-lost-after-snapshot.md). |
| 3040768 | The client could not reach the host of a run. The backup needed two polls and went to a capped shard. | Open. |
| 4029384 | A control channel stayed on a link at 100 kbit/s, while path probes passed on the relayed bulk channel. | Open. |
| 4110043, 5056174 | A leader with slow links or a low rate was not slow enough to be replaced, and shards had faults too. | Open; classified from the faults and the coordinator's log. |

The other cadence failures are not diagnosed.

## The cost of a seed

The profile is flat: copies 12%, BLAKE3 7%, allocation 9%, and no other function above 3%. Signatures are
already mocked. So the code is unchanged, and only the build differs. Single runs:

| build | core-seconds a seed |
|---|---|
| `--release`, seeds 0 to 99, under `perf` | 0.12 |
| `-C target-cpu=native` without LTO, seeds 0 to 199 | 0.11 |
| the same with fat LTO, one codegen unit and `-C profile-use`, trained on 240 other seeds | 0.07 |

The sweep used the last, in a small program that calls `run_scenario` as `kiroa simulate` does. The earlier
figure of 0.34 was not reproduced.
