# What the fixes since 71430b70 cost

`benchmarks/one_machine.py` on an idle 32-core EPYC, three alternating runs of each build, every root verified. The candidate was `5627c55b`: it has the key digests, the stored
divergence and the wait for slow disks and links, but not the memory pool.

| row | `71430b70` | candidate |
|---|---|---|
| `preloaded`, p50 / p99 ms | 101 / 107, 89 / 108, 94 / 105 | 98 / 110, 95 / 103, 92 / 102 |
| `base-late --blocks 83`, p50 / p99 ms | 46.5 / 60.7, 48.7 / 54.5, 45.4 / 55.2 | 48.3 / 61.7, 47.0 / 60.8, 48.2 / 57.3 |
| `unpaced --blocks 60`, million a second | 1.08, 1.18, 1.39 | 1.25, 1.34, 1.40 |

The medians lie within the old build's range, except the p99 at base load: 60.8 against 55.2 ms, just above that build's worst run. The plan ended about 1 ms later in most runs, which
may be the key digests.

## The main job through the upgrade and the change to rules 2

`benchmarks/upgrade.py OLD NEW --cache CACHE --accounts 10000000 --hosts 3 --host-interval 10 --faults --blocks 700 --rules-height 620`, from `71430b70` to `d803e74a`, on 14 cores of a busy machine.
Blocks had 20,000 payments in two assets, and 1% of the messages were 2 s late. Through 194 pauses and kills of shards, all 700 header hashes equalled the reference's. The slowest block took 597 ms.

## The bounds of the gateway and the mempool

`ACCOUNT_COUNT=10000000 FILL_COUNT=2000000 DURATION_SECONDS=25 benchmarks/gateway.sh` on an idle 32-core EPYC, three alternating runs.

| | `a7aaac6a` | `895441ce` |
|---|---|---|
| 67,000 payments a second, p50 / p99 ms to `committed` | 184 / 259, 176 / 254, 177 / 249 | 184 / 257, 189 / 268, 174 / 244 |
| look-ups meanwhile, p99 ms | 5.7, 5.0, 5.3 | 5.3, 5.6, 4.8 |
| the fill, thousand payments a second | 60, 68, 84 | 107, 114, 116 |

With the mempool's credits (`9819c46d`), and a smaller index and run (4 million accounts, a fill of 600,000, 15 s), the p99 was 245, 240 and 298 ms, against 245, 239 and 253. The fill then had 94 to 111 thousand a second, against 77 to 104.

## Demotion by progress, and the changes to links and requests

`benchmarks/one_machine.py PROGRAM --cache CACHE preloaded` on a 32-core EPYC, three alternating runs, every root verified. In the runs with a star, the host withheld over 40 s of processor time.

| | `a7aaac6a` | `bfc8cd1e` |
|---|---|---|
| p50 / p99 ms | 83 / 98, 90 / 168\*, 83 / 163\* | 75 / 86, 105 / 131\*, 75 / 79 |

`base-late` with 50 blocks had 50 / 62, 48 / 56 and 55 / 60 ms at `9819c46d`, against 51 / 64, 48 / 56 and 53 / 62. Paged replicas were not measured.
