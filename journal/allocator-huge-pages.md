# Huge pages in the allocator

**Problem.** In the HTML report of a fresh cluster, block 1 took 349 ms against a median of 41 ms, and
the coordinator retried it. Every stage on every shard was slow. A profile of the first blocks had shown
the kernel zeroing pages (`init_pages_in_batches`), which vanished after about 15 blocks. mimalloc asks
for transparent huge pages, so a first touch zeroes 2 MiB, in many threads of 21 processes at once.

`kiroa bench --accounts 50000000 --interval 300ms`, 30 or 40 blocks, each option alternating with the
default, on a machine with a load average of 35 to 40:

| option | block 1, ms | p50, ms | state bytes a key |
|---|---|---|---|
| default | 302, 133 | 47, 52 | 75 |
| no huge pages in the process (`MIMALLOC_ALLOW_THP=0`) | 36, 63 | 51, 54 | 68 |
| default, second series | 443, 269, 243 | 63, 37, 41 | 74 |
| none in the allocator, kept for the trie | 41, 36, 41 | 29, 28, 29 | 69 to 70 |

With 1 million accounts, no huge pages also cut the 16 shards' resident memory from 1.15 GB to 0.45 GB.

**Choice.** The last row: mimalloc's `no_thp` feature, and one `prctl` that undoes its process-wide
effect. `MIMALLOC_ALLOW_THP=1` restores the old behaviour. The kernel's setting here was `madvise`. With
`always`, the kernel may give the allocator huge pages anyway; that, and the effect on peak throughput,
were not measured.

**In the steady state** huge pages may be worth a little. With `MIMALLOC_ALLOW_THP=1 MIMALLOC_PURGE_DELAY=-1` on an idle 32-core EPYC, three alternating runs of base load with late
messages took 32, 31 and 32 µs of CPU a transaction against 32, 34 and 35, and had a p99 of 56, 51 and 55 ms against 60, 57 and 62. Preloaded
peak blocks were unchanged. The two settings were not separated. The default stays, for the first blocks and the memory.
