# Signature verification

## Problem

With the best library, a signature costs 4.9 µs in a batch that passes: over half of the 9 µs of CPU
that the design allows a transaction. Real traffic has 0.1% invalid signatures, so 46% of the chunks
of 625 fail, and a library returns only "some signature is invalid". Each retry on a part of the batch
hashes and decompresses its points again.

All figures are µs for each signature on one core of a 32-vCPU AMD EPYC with AVX-512 IFMA. Other jobs
kept the load average between 2 and 90, and the same binary varied by up to 2x, so compare figures
only within a row.

## Options

### Library batches with a search, against an own kernel

`commonware-cryptography-curve25519` 2026.10.0, dividing a failing batch into quarters, against
`kiroa-ed25519` on chunks of 625. Three alternating runs, all shown as best / middle / worst:

```sh
cd benchmarks/conventional && cargo run --release --example compare_verifiers
```

| invalid | own kernel | library, 16 | library, 64 | library, 160 | library, 625 |
|---|---|---|---|---|---|
| 0 | 3.6 / 3.9 / 4.3 | 14.5 / 15.7 / 15.8 | 7.9 / 11.9 / 12.9 | 6.0 / 11.1 / 11.5 | 4.2 / 8.6 / 9.0 |
| 0.1% | 2.8 / 2.9 / 3.0 | 7.7 / 7.9 / 8.0 | 6.3 / 6.4 / 6.7 | 7.3 / 7.9 / 8.1 | 8.6 / 9.4 / 9.4 |
| 10% | 4.8 / 4.8 / 5.1 | 21.8 / 22.4 / 24.7 | 28.1 / 29.3 / 54.5 | 36.1 / 52.3 / 52.6 | 42.0 / 42.1 / 50.5 |

The first row ran during a load peak, which ended in the middle of its third run. At 0.1% the own
kernel is 2.2x faster than the library's best batch size, and at 10% it is 4.5x faster. No batch size
of the library keeps 10% invalid within 3x of its clean cost. `ed25519-simd` was not run: it needs
AVX-512 at compile time, and its 7.7 µs is above the own per-lane test.

### The kernel

- Eight signatures share each vector, in five limbs of radix 2^51. Sums stay unreduced, so there is
  one carry pass for each multiplication input.
- SHA-512 and the scalar products also run in eight lanes. Four square roots are interleaved.
- Points are decoded once. Every later group test and single test reuses them.
- In the multiscalar multiplication a lane runs one window of one group, so one routine serves one
  large group and many small ones, and eight groups share the 253 final doublings.
- A lane sorts its terms by digit and keeps one running sum, in place of buckets. A bucket array needs
  a gather and a scatter of 20 limbs for each addition, and exceeds the L1 cache from 6-bit windows on.
  The bucket form was rejected on that estimate and was not built.

### Size of the first groups

A failing group is divided into 8 parts; from 40 signatures down, each is tested by itself. Size 1 is
the per-lane test alone. Chunks of 625, best of three:

```sh
cargo run --release -p kiroa-ed25519 --example measure_verification
```

| invalid | adaptive | 1 | 32 | 80 | 160 | 320 | whole chunk |
|---|---|---|---|---|---|---|---|
| 0 | 1.70 | 5.26 | 2.87 | 2.27 | 2.02 | 1.89 | 1.72 |
| 0.1% | 2.53 | 4.56 | 2.94 | 2.58 | 3.34 | 3.30 | 3.43 |
| 1% | 4.11 | 4.69 | 4.02 | 4.68 | 6.33 | 6.36 | 6.85 |
| 10% | 5.88 | 5.65 | 9.13 | 11.68 | 11.36 | 10.88 | 12.87 |

No fixed size is good at every rate. The adaptive size follows each thread's recent failure rate. The
first rule, 0.25 / rate, chose groups too large at 0.1% and lost at 1% (4.5 to 7.5 against 4.5 to 6.3
for groups of 32). The rule is now 12 + 0.2 / rate, with no groups above 2%.

At 10% invalid the cost is 2.3x that of real traffic (0.1%). Against traffic with no invalid signature
it was 2.4x, 3.5x and 2.7x on chunks of 300, 625 and 1,250 in this run. The first failing chunk after a
clean period costs the last column.

### Smaller changes

| change | gain by itself |
|---|---|
| adding points in place instead of returning 1,280 bytes | clean chunk of 625, minimum of 400, three alternating runs: 1.62, 1.67, 1.65 to 1.54, 1.58, 1.55 |
| the same kernel for test keys | signing 19.4 to 1.0, key derivation 17.7 to 0.7; signatures stay exact RFC 8032, so no nonce shortcut was needed |

### Locating an invalid signature, and the slowest chunk

A block waits for the slowest of its 32 chunks, which at 0.1% invalid cost 2.5 times a clean one. Each
failing group is now summed again with every weight multiplied by its offset. If one signature is
invalid, the second sum is the first times its offset, and that equation is itself a group test of the
others. Mean / slowest of 32 chunks of 625, single runs side by side:

| backend, invalid | group size | dividing | locating first |
|---|---|---|---|
| IFMA, 0.1% | 104 | 2.52 / 3.70 | 2.12 / 2.66 |
| IFMA, 0.1% | 208 | 2.46 / 4.07 | 2.00 / 3.07 |
| IFMA, 1% | 32 | 3.90 / 5.47 | 3.30 / 3.80 |
| IFMA, 3% | 16 | 4.82 / 5.51 | 4.39 / 5.02 |
| AVX2, 0.1% | 104 | 8.84 / 13.46 | 7.67 / 9.72 |
| AVX2, 0.1% | 208 | 8.68 / 14.65 | 7.22 / 11.48 |
| AVX2, 1% | 32 | 15.68 / 20.25 | 11.97 / 14.04 |

The size rule is now 3.4 / sqrt(rate), with no groups above 4%. At 0.1% it costs 6% more CPU than
groups of 208 and takes 14% off the slowest chunk.

### Repeated public keys

A key is decoded once in a chunk, and has one term in a group. With Zipf senders, old against new on one
core: AVX2 6.60, 6.37, 7.67 to 5.84, 5.56, 6.58; IFMA 2.80, 2.10, 2.29 to 2.46, 1.88, 2.02. With distinct
keys there is no measurable cost.

### Sorting by public key

A chunk is sorted by key, so that all signatures of a key fall into one group and share its term. Groups then differ in their terms, so the
tasks of a vector are sorted by length. With both builds on one Xeon core at the same time, chunks of 625 with 0.1% invalid cost 4% less on AVX2
and 3% less on IFMA for Zipf senders, and up to 1% more for distinct ones.

`benchmarks/one_machine.py` on 32 idle EPYC cores with AVX2, `skewed`, three alternating runs; each row adds to the one before:

| | whole peak blocks: shards' µs a transaction | their p50, ms | base load with late messages: p99, ms | kept |
|---|---|---|---|---|
| only the tasks sorted | 16.9, 16.5, 16.9 | 283, 276, 283 | 61, 56, 54 | |
| sorted by key | 16.1, 16.3, 15.3 | 277, 278, 262 | | yes |
| groups of 160 instead of 107 | 15.8, 15.8, 15.7 | 270, 267, 272 | 58, 62, 62 | no: the slowest chunk is longer |
| chunks of 1,280 | 15.6, 15.2, 15.0 | 263, 266, 266 | | no: a slice at base load would use one core |

Not built: a cache of decoded keys across chunks (about 4% on `skewed`, calculated), and weights with 17 nonzero digits among 51 in place of 26
consecutive ones (about 6%, for a new security argument).

## Choice

The own kernel with adaptive groups where the CPU has AVX2 or AVX-512 (`signature-backends.md`).
Elsewhere the search runs on `curve25519-dalek`, without the two changes above.

The 126-bit weights are a BLAKE3 hash of all challenges and responses, so verdicts are deterministic.
The failure rate selects only the tests that run.

## What remains

The estimate before writing the kernel was 1.0 µs clean and 3 µs singly, from two IFMA instructions a
cycle; the minima are 1.54 and 4.7. A profile of mostly clean chunks has 30% in point additions, 23% in
square roots, and 22% in linking and gathering terms, which the estimate assumed would overlap the
additions. Prefetching the terms gained nothing. Arm has no SIMD kernel.
