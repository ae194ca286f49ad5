# Signature backends

## Problem

The first kernel needed AVX-512 IFMA. On test machines without it, shards used 28 to 31 µs of CPU a
transaction against 8.8 µs with it, because verification fell back to `curve25519-dalek`.

All figures are from one 32-vCPU AMD EPYC (family 26) with IFMA, with the backend forced. **No CPU
without IFMA was measured.** Other jobs kept the load average between 50 and 200, and one binary varied
by 60% between cores. Small differences were therefore measured by pinning both binaries to one core
at once and reading their thread CPU time, which repeats within about 3%.

## The field

| representation | vector operations, product / square | ns, product / square |
|---|---|---|
| ten limbs of 25.5 bits, `vpmuludq` | about 245 / 150 | 21.8 / 13.9 |
| six doubles of 42.5 bits, each product split by two fused multiply-adds (kept) | about 180 / 122 | 18.1 / 13.8 |

The times are minima for four lanes in a standalone loop. Doubles also need no carry after an
addition, and the same code serves AVX-512F. Twelve doubles of 21.25 bits (about 200 operations,
mostly on the two multiplier pipes) and five of 51 bits (no room for the factor 19) were rejected on paper.

The other code is generic over the field. Chunks of 625, µs a signature, minimum of 200 runs:

| backend | one group | singly |
|---|---|---|
| `portable` | 17.5 | 44.8 |
| `avx2`, first version | 7.2 | 23.7 |
| `avx512`, first version | 3.1 | 9.0 |
| `avx512-ifma` | 1.8 | 5.0 |

## Later changes

| change | gain by itself |
|---|---|
| four native lanes on AVX2, instead of eight in pairs of registers, which the compiler copied through the stack | 7.2 to 5.5–6.1 in a group; the single test became slower, 26 to 31 |
| a loop over the products of a point operation, instead of unrolling them | singly: AVX2 30.4 to 23.8, AVX-512F 14.4 to 11.9. In a group: 0 to 3%, and 7 to 9%. IFMA lost 3.5% and stays unrolled |
| one scalar routine on 64-bit words, instead of IFMA Montgomery code and `curve25519-dalek` | AVX-512F 5 to 7%, AVX2 within the noise, IFMA unchanged |

These failed:

| attempt | result on AVX2 |
|---|---|
| products as separate functions | 7.5, 7.8, 9.5 against 5.8, 6.1, 7.3 |
| products by column instead of by row | about as many spills (49 against 40 stores); no gain |
| empty assembly blocks to fix the instruction order | means of 6.7 and 7.0 against 6.2 |
| moving additions to the multiplier pipes | squares 4% faster, products 8% slower |
| prefetching the next points of the multiscalar loop | 0 to 3%, within the noise |
| aligning the stack for spills | none |

One build ran single tests on AVX2 in 31.5 µs instead of 22, although its functions for them had the
same sizes. Stack alignment was the wrong guess; code placement is the likely cause.

## On the cluster

`kiroa bench --accounts 5000000 --blocks 60 --warmup-blocks 10 --interval 70ms --set signatures.backend=NAME`,
three alternating runs, every root verified, at a load average of 170 to 200:

| backend | p50, ms | shard CPU, µs a transaction |
|---|---|---|
| `portable` | 55.1, 62.8, 51.0 | 26.6, 25.8, 25.4 |
| `avx2` | 38.6, 38.4, 34.9 | 12.3, 12.5, 11.7 |
| `avx512-ifma` | 26.6, 22.9, 22.6 | 5.6, 5.7, 5.5 |

With every core busy, each backend costs about 1.6 times its minimum, probably because two vCPUs
share a core.

## Spreading the verification threads

On AVX2, the last shard finished verifying about 13 ms after the last assignment, twice the CPU time of
a chunk. The 32 threads wake together, so the guess was that some share a core. `threads.spread_bulk`
moves each thread to its own core before a job and then releases it. Alternating runs at load
averages of 35 to 85, with blocks every 50 or 60 ms:

| measure | off | on |
|---|---|---|
| `avx2`, last assignment to last verdict, ms | 12.8, 14.5, 13.3, 14.4, 12.9 | 11.4, 10.6, 11.1, 11.2, 10.0 |
| `avx2`, p50, ms | 24.2, 30.9, 30.4, 30.1, 26.9 | 26.7, 27.4, 28.1, 27.7, 26.0 |
| `avx2`, slowest of 50 blocks, ms | 39, 48, 46, 43, 59 | 37, 40, 130, 44, 120 |
| `avx512-ifma`, p50, ms | 19.4, 21.7, 21.1 | 21.1, 20.2, 20.4 |
| `avx512-ifma`, slowest of 50 blocks, ms | 32, 91, 30 | 35, 35, 79 |
| `avx2`, unpaced, million transactions/s | 1.27, 1.25, 1.34, 1.29 | 1.31, 1.41, 1.27, 1.41 |
| `avx512-ifma`, unpaced | 1.66, 1.55 | 1.73, 1.69 |

Verification ends 2 to 3 ms sooner, but assignments arrive later and the slowest blocks may be worse,
so the option is off. Permanent pinning was no better at the median (30.7 and 27.7 ms on `avx2`).
