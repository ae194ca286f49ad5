# Planner strategy

## Problem

With skewed senders, one conflict component holds about half of a block. Keeping transactions in contiguous slices
then takes 15 hops; moving the component to one shard takes one hop but megabytes. The planner also runs on one
coordinator thread for every block, so its own time bounds throughput.

## Design

One algorithm covers both strategies: transactions stay in their slice below round `max_hops`, and the rest form
components (`docs/planner.md`). Three choices were made by reasoning, and the alternatives were not built:

- Relocated transactions travel as soon as the program arrives, and the receiver derives their keys again. Sending them
  with keys and base values in round 0 would roughly double the bytes and put all of "link ms" below on the serial path.
- Exports carry the consumer's block index, so programs need no import instructions.
- Reads and credits that most of a slice makes are listed once: 17 bytes for a transfer instead of 25.

## Measurements

`cargo bench -p kiroa-shard --bench strategies`: 20,000 transactions, 16 slices, 4 million accounts, best of 5. Steps are
timed on one thread and placed on a modelled network: 50 µs one way, or "remote" with 500 µs and 2 Gbit/s into each slice.
"link" runs from the programs to the end of linking and overlaps verification or the previous block. "serial" runs from the
base values to the last output. CPU excludes signatures and planning. The 32-core machine had a load average near 70, so
rows with equal plans (the three `uniform` rows) differ by up to 30%.

| workload | max_hops | hops | relocated | summary KB | messages | message KB | plan ms | CPU ns/tx | link ms | serial ms | remote link ms | remote serial ms |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| uniform | 1 | 1 | 0 | 340 | 81 | 11 | 1.05 | 687 | 0.17 | 0.45 | 0.15 | 0.95 |
| uniform | 2 | 1 | 0 | 340 | 81 | 11 | 0.81 | 560 | 0.15 | 0.4 | 0.14 | 0.78 |
| uniform | 255 | 1 | 0 | 340 | 81 | 11 | 1.04 | 630 | 0.19 | 0.38 | 0.2 | 0.95 |
| skewed | 1 | 1 | 8814 | 340 | 224 | 1902 | 1.7 | 901 | 2.96 | 2.71 | 7.17 | 4.44 |
| skewed | 2 | 2 | 7445 | 340 | 267 | 1718 | 1.72 | 696 | 1.94 | 1.97 | 6.16 | 3.4 |
| skewed | 255 | 15 | 0 | 340 | 613 | 494 | 1.73 | 889 | 0.23 | 3.51 | 0.27 | 10.8 |
| payouts | 1 | 1 | 1 | 537 | 104 | 16 | 1.24 | 921 | 0.33 | 0.6 | 0.65 | 0.96 |
| payouts | 2 | 2 | 0 | 537 | 103 | 16 | 1.27 | 714 | 0.2 | 0.53 | 0.24 | 1.5 |
| payouts | 255 | 2 | 0 | 537 | 103 | 16 | 2.33 | 921 | 0.23 | 0.6 | 0.23 | 1.48 |
| sweeps | 1 | 1 | 27 | 340 | 107 | 356 | 1.37 | 599 | 0.23 | 0.63 | 0.65 | 1.25 |
| sweeps | 2 | 2 | 0 | 340 | 93 | 352 | 1.51 | 936 | 0.2 | 0.94 | 0.19 | 1.81 |
| sweeps | 255 | 2 | 0 | 340 | 93 | 352 | 1.27 | 625 | 0.13 | 0.71 | 0.15 | 1.63 |
| chain | 1 | 1 | 17500 | 340 | 29 | 3377 | 2.78 | 1035 | 8.65 | 3.7 | 13.9 | 4.98 |
| chain | 2 | 2 | 16250 | 340 | 28 | 3136 | 1.84 | 938 | 7.46 | 3.68 | 12.73 | 4.07 |
| chain | 255 | 15 | 0 | 340 | 16 | 0 | 1.49 | 485 | 0.12 | 2.87 | 0.11 | 9.73 |
| sponsor | 1 | 1 | 15729 | 484 | 31 | 4547 | 1.54 | 1764 | 9.13 | 6.05 | 19.33 | 4.45 |
| sponsor | 2 | 2 | 14587 | 484 | 36 | 4218 | 1.54 | 968 | 6.43 | 3.21 | 17.24 | 4.17 |
| sponsor | 255 | 15 | 0 | 484 | 92 | 12 | 1.36 | 706 | 0.17 | 3.14 | 0.26 | 9.86 |
| single-sender | 1 | 1 | 17500 | 260 | 29 | 3185 | 0.92 | 613 | 4.87 | 2.52 | 13.51 | 2.9 |
| single-sender | 2 | 2 | 16250 | 260 | 28 | 2958 | 0.88 | 583 | 4.41 | 2.37 | 12.8 | 3.27 |
| single-sender | 255 | 15 | 0 | 260 | 15 | 1 | 0.73 | 361 | 0.08 | 2.87 | 0.08 | 9.68 |
| hub | 1 | 1 | 8726 | 332 | 29 | 1795 | 1.1 | 785 | 2.75 | 1.84 | 7.09 | 2.98 |
| hub | 2 | 2 | 8090 | 332 | 66 | 1665 | 1.13 | 802 | 2.5 | 1.75 | 6.76 | 2.88 |
| hub | 255 | 15 | 0 | 332 | 57 | 5 | 1.12 | 591 | 0.17 | 2.82 | 0.21 | 9.75 |
| bad-signatures | 1 | 1 | 1 | 340 | 84 | 11 | 0.83 | 635 | 0.18 | 0.42 | 0.71 | 0.98 |
| bad-signatures | 2 | 2 | 0 | 340 | 83 | 11 | 1.08 | 733 | 0.22 | 0.5 | 0.14 | 1.25 |
| bad-signatures | 255 | 2 | 0 | 340 | 83 | 11 | 0.73 | 638 | 0.17 | 0.41 | 0.1 | 1.27 |
| adversarial | 1 | 1 | 16270 | 448 | 29 | 3840 | 3.02 | 921 | 6.73 | 3.24 | 15.52 | 4.81 |
| adversarial | 2 | 2 | 14825 | 448 | 81 | 3619 | 3.42 | 1072 | 7.48 | 4.31 | 14.32 | 5.5 |
| adversarial | 255 | 15 | 0 | 448 | 624 | 1067 | 3.5 | 1130 | 0.31 | 6.11 | 0.29 | 14.07 |

A second run gave, for `uniform`, 0.61 to 0.66 ms of planning and 496 to 532 ns a transaction; for `skewed`, a remote serial
path of 4.13, 4.45 and 10.93 ms. Key derivation, parsing and execution in the ledger are a little under half of the `uniform`
CPU samples; no function of the executor dominates the rest.

### The contention filter

Planning time in ms, three alternating runs at a load average near 90:

| variant | `uniform` | `skewed` |
|---|---|---|
| no filter: every access enters the hash table | 2.94, 5.78, 11.75 | 4.19, 7.37, 13.99 |
| 4 bytes for each entry (kept) | 0.66, 0.98, 1.69 | 1.79, 2.49, 2.81 |
| 16 bytes for each entry | 0.69, 1.55, 1.66 | 1.58, 1.71, 1.79 |

The filter gains 2 to 4 times in the best runs. The larger one is not distinguishable at this noise, and needs four times the cache.

### Large blocks

One `uniform` block of 370,000 transactions, near the 64 MiB limit, took 61 ms to plan at a load average near 100: 165 ns a
transaction against 30 to 50 at 20,000. More of its senders repeat, and its 8 MiB filter exceeds the L2 cache; the shares of
these causes and of the load were not measured. The other workloads did not finish within that run's time limit.

The cause was the cache. Planning alone, 200,000 `uniform` transactions over 50 million accounts, minimum / median ms
of three alternating runs:

| filter | 200,000 | `skewed`, 20,000 |
|---|---|---|
| one stage | 29.8 / 37.0, 16.7 / 37.4, 24.3 / 38.6 | minima of 1.07 to 1.12 |
| a Bloom filter for repeated classes first, at every size | 6.5 / 7.1, 6.4 / 7.4, 9.8 / 10.6 | 1.41 to 1.50 |
| the same above 131,072 entries only (kept) | 10.4 / 11.4, 10.7 / 17.4, 9.1 / 9.9 | 1.01 to 1.36 |

The kept form queries the Bloom filter twice instead of storing the accesses that pass. On the cluster, the time from the
last summary to the plan fell from 46 to 23 ms, and the block's p50 from 148 to 123 ms (one run each).

### Cells and linking

The benchmark above with 2 million accounts, best of 30, two runs side by side, each change on top of the previous one:

| change | `uniform` CPU ns/tx | `chain` link ms | `chain` serial ms | `skewed` serial ms |
|---|---|---|---|---|
| before | 466, 589 | 5.05, 5.04 | 2.86, 2.83 | 1.95, 2.51 |
| cells of 24 bytes instead of 80, and forced inlining of the ledger's parser | 315, 339 | 4.56, 4.85 | 1.55, 1.50 | 1.37, 1.46 |
| round 0 reuses the slice's key table; the relocations' table is sized up front | 316, 321 | 4.09, 3.52 | 1.57, 1.49 | 1.55, 1.95 |

The second change gains only in linking (`uniform`: 0.13 to 0.10 ms).

### On the cluster

`kiroa bench --accounts 5000000 --blocks 60 --warmup-blocks 10 --interval 70ms --inject-latency 500us --workload NAME`, every
root verified. Two series, at load averages near 75 and 120:

| workload | p50, ms | ratio to `uniform` | ms from the plan to the last output |
|---|---|---|---|
| `uniform` | 22.7, 25.0 | | 4.2, 4.7 |
| `skewed` | 30.1, 29.7 | 1.3, 1.2 | 11.2, 10.5 |
| `chain` | 39.7, 36.6 | 1.7, 1.5 | 17.2, 17.4 |
| `sponsor` (1.9 signatures a transaction) | 43.0, 38.3 | 1.9, 1.5; for each signature 1.0, 0.8 | 18.7, 17.6 |
| `single-sender` | 30.3, 30.0 | 1.3, 1.2 | 14.5, 14.9 |
| `hub` | 27.4, 27.2 | 1.2, 1.1 | 9.5, 9.7 |
| `bad-signatures` | 25.0, 32.2 | 1.1, 1.3 | 6.7, 9.8 |

The second `uniform` figure is the mean of two runs. With the `avx2` backend, `bad-signatures` took 75.2 ms against 40.5, a ratio
of 1.9. The load inflates the denominators, so an idle machine may show higher ratios.

Both strategies, one run each, as p50 and the time from the plan to the last output, in ms:

| workload | one-way latency | `max_hops = 1` | `max_hops = 254` |
|---|---|---|---|
| `skewed` | 500 µs | 29.0, 10.4 | 35.8, 18.6 |
| `skewed` | none | 25.3, 8.6 | 19.2, 7.5 |
| `chain` | 500 µs | 39.3, 17.3 | 35.3, 16.5 |
| `chain` | none | 30.9, 15.2 | 25.4, 8.0 |

Without added latency, contiguous slices are faster. Relocation takes two to three times the model's figure on this busy
machine. Page faults were a suspect, but `MIMALLOC_PURGE_DELAY=-1` gained only 0.4 and 2.5 ms of 18 to 20.

## Choice

`max_hops = 1` is the default. At 500 µs its serial path on contended blocks is 2.9 to 5.0 ms against 9.7 to 14.1 ms, and one hop
gives a late message fewer chances to delay the block than 15. `max_hops = 2` gains nothing consistent.

The expectation that components always win was wrong. At 50 µs the serial paths are about equal, and contiguous slices use less
CPU on `chain`, `single-sender` and `hub`. On a 2 Gbit/s link, relocation takes up to 19 ms, which verification hides only in part:
for one block in an empty pipeline, `chain` takes 13.9 + 5.0 ms with components and 0.1 + 9.7 ms with slices. Raise `max_hops` where
links are slow and blocks are single chains. Choosing for each block from the relocated bytes has not been tried.
