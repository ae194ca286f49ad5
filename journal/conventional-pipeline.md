# The conventional pipeline

## Problem

A comparison with existing libraries means something only if they are tuned and compute the same roots.
`benchmarks/conventional` reproduces both conformance vectors, and its root after 30 `skewed` blocks on
50 million keys equals the reference's.

## Decisions in its favour

- The page and leaf caches are sized for the whole state (4 GiB each), and are filled while loading.
- State reads run in parallel and overlap verification. It uses mimalloc, as Kiroa does.
- Its time without disk writes stops when the root is known.
- Its pipelined throughput is a bound that assumes free overlap.

## Tuning

Median ms for blocks of 20,000 on 3.9 million keys, with the database on tmpfs. Other jobs kept the
load average of the 32 vCPUs at 20 to 30, so differences under about 20% are noise.

| setting | workload | verified | root | commit |
|---|---|---|---|---|
| batches of 32 | skewed | 46 | 128 | 257 |
| batches of 64 (default) | skewed | 36 | 104 | 226 |
| batches of 128 | skewed | 39 | 104 | 227 |
| batches of 320 | skewed | 48 | 117 | 229 |
| default, four runs | uniform | 65, 52, 56, 52 | 221, 165, 190, 183 | 451, 367, 406, 356 |
| `--warm-up`, four runs, the last three alternating with the default | uniform | 83, 89, 83, 64 | 201, 254, 225, 172 | 444, 478, 430, 338 |
| batches of 320 | uniform | 85 | 261 | 503 |
| 16 commit workers (during a load peak) | uniform | 132 | 470 | 735 |
| 64 commit workers | uniform | 59 | 196 | 405 |
| 8 I/O workers | uniform | 76 | 243 | 498 |

Warm-up was expected to hide the Merkle page fetches. With every page cached it gains nothing, and it
competes with verification. The defaults are batches of 64, one commit worker a core, and no warm-up.

On 50 million keys and the real disk, `skewed`, 25 blocks: root p50 113 ms, durable commit p50 731 ms,
and 190 s to load the genesis.
