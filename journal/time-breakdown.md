# Where the time goes

## Method

The production layout at full size: 31 machines with AVX-512 IFMA, 50 million keys, `skewed`, 1% of messages 2 s late, default settings and CUBIC.
Each table is one run of 100 blocks after 3 for warm-up, with every root verified.

```sh
BREAKDOWN=1 UP_FLAGS="--inject-tail-delay 2s --inject-tail-probability 0.01" \
  benchmarks/scale/run.sh LAYOUT HOST NAME skewed --transactions 300000 --interval 300ms --preload --blocks 103 --warmup-blocks 3
benchmarks/scale/breakdown.py LAYOUT DIRECTORY    # with every machine's output of that run in DIRECTORY
```

- **Times** are in ms after the scheduled time, from every node's stages. "Typical" is the median over the blocks. The slowest 1% is one block.
- **Shares** come from the kernel's context switches. A machine is *computing* while a worker thread runs, else *sending* while any other thread
  runs (TLS, sockets and the state machine), else on *disk* while the log's thread runs or waits for the device, and else *waiting*. A row covers the
  machines of its stage, from the previous row's 90% to its own. Stolen time counts for the thread that it interrupts. The kernel reports no switch away
  from some threads of the machines' network tunnel, so their time counts for the next thread, which is mostly the idle one.
- **The last node's extra busy time** compares it with the median node, each up to its own end of that stage.
- A commit needs two replicas of three, so the last replicas can end after it.

## The limit

Each step takes what the fastest machine needed in a trace of single jobs and messages, with no queue and no late message. The serial executor's
rules overlap with the arrival of its requests. This is the limit of this hardware for the present division of the work.

| ms | peak, preloaded | peak, whole | sustained | base |
|---|---|---|---|---|
| nine hops of 1 ms, half the least round trip | 9 | 9 | 9 | 9 |
| upload of 128 bytes a transaction at 5 Gbit/s | | 60 | 12 | 4 |
| access sets and summaries; the planner | 3.5; 2 | 1.5; 2 | 2; 1 | 1; 0.6 |
| independent transactions | 2 | 1 | 1 | 0.5 |
| requests into the serial executor at 3.4 Gbit/s | 14 | 16 | 2.5 | 1 |
| outputs | 1 | 4.5 | 0.5 | 0.3 |
| staging, and hashing beside the log, on four cores | 12.5 | 12.5 | 4 | 2 |
| **limit** | **44** | **107** | **32** | **18** |
| `70b27b13`, p50 / slowest of 100 | 119 / 305 | 174 / 272 | 64 / 213 | 40 / 76 |
| its p50 as a multiple of the limit | 2.7 | 1.6 | 2.0 | 2.2 |

## Before: `70b27b13`

The binary also had the patch for the traces, switched off. Two other runs of preloaded blocks on the same machines took 100 / 150 and 120 / 570 ms.
Over a run, the median machine's cores waited for their host a fifth as long as they ran, and the worst machine's 1.2 times as long.

### Peak, preloaded

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 2 / 2 / 2 | 60 / 60 / 60 | 0 / 43 / 0 / 57 | the client | |
| assigned | 4 / 6 / 8 | 71 / 72 / 74 | 20 / 24 / 0 / 56 | the assignment, or the run | `shard-4` in 49%; +1 ms |
| verified | 4 / 6 / 10 | 71 / 72 / 74 | 28 / 33 / 0 / 39 | the run | `shard-4` in 50%; +2 ms |
| summarized | 5 / 7 / 10 | 72 / 73 / 75 | 34 / 37 / 0 / 28 | the run | `shard-4` in 51%; +3 ms |
| prefetched | 13 / 21 / 30 | 84 / 114 / 116 | 9 / 39 / 0 / 52 | the replicas' values | `shard-4` in 65%; +11 ms |
| planned | 23 / 23 / 23 | 165 / 165 / 165 | 36 / 31 / 0 / 33 | the summaries | |
| executed | 69 / 72 / 78 | 213 / 215 / 216 | 16 / 24 / 0 / 60 | the program and the serial executor | `shard-4` in 60%; +28 ms |
| collected | 83 / 86 / 92 | 233 / 263 / 267 | 20 / 39 / 0 / 41 | the shards' outputs | `state-1-1` in 32%; +23 ms |
| staged | 87 / 92 / 107 | 238 / 271 / 292 | 79 / 8 / 0 / 13 | the shards' outputs | `state-0-2` in 35%; +37 ms |
| logged | 92 / 102 / 120 | 244 / 316 / 330 | 60 / 8 / 0 / 32 | the outputs, or the next block | `state-0-2` in 39%; +44 ms |
| committed | 108 / 108 / 108 | 300 / 300 / 300 | 0 / 60 / 0 / 40 | the replicas' votes | |
| hashed | 100 / 113 / 136 | 256 / 328 / 352 | 26 / 16 / 1 / 57 | the outputs, or the next block | `state-0-2` in 42%; +50 ms |
| result | 120 | 305 | | | |

Over the whole block, up to the last 90%: coordinator: 4 / 37 / 0 / 59; shard: 12 / 24 / 0 / 64; state: 18 / 27 / 0 / 55.

### Peak, whole

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 14 / 14 / 14 | 11 / 11 / 11 | 0 / 18 / 0 / 82 | the client | |
| assigned | 64 / 73 / 79 | 54 / 95 / 167 | 56 / 25 / 0 / 19 | the assignment, or the run | `shard-11` in 22%; +6 ms |
| summarized | 67 / 76 / 83 | 55 / 98 / 171 | 68 / 11 / 0 / 21 | the run | `shard-11` in 22%; +10 ms |
| prefetched | 73 / 84 / 90 | 64 / 105 / 180 | 41 / 14 / 0 / 45 | the replicas' values | `shard-11` in 22%; +11 ms |
| verified | 77 / 89 / 98 | 68 / 109 / 180 | 32 / 14 / 0 / 54 | the run | `shard-15` in 18%; +15 ms |
| planned | 89 / 89 / 89 | 182 / 182 / 182 | 28 / 24 / 0 / 48 | the summaries | |
| executed | 124 / 127 / 129 | 215 / 216 / 217 | 17 / 19 / 0 / 65 | the program and the serial executor | `shard-15` in 20%; +8 ms |
| collected | 135 / 148 / 159 | 223 / 241 / 242 | 40 / 44 / 0 / 16 | the shards' outputs | `state-2-0` in 44%; +13 ms |
| staged | 138 / 158 / 170 | 226 / 249 / 252 | 60 / 11 / 0 / 30 | the shards' outputs | `state-2-0` in 50%; +21 ms |
| committed | 167 / 167 / 167 | 264 / 264 / 264 | 0 / 41 / 0 / 59 | the replicas' votes | |
| logged | 146 / 171 / 190 | 232 / 267 / 269 | 31 / 11 / 2 / 56 | the outputs, or the next block | `state-2-0` in 48%; +33 ms |
| hashed | 154 / 180 / 200 | 239 / 271 / 277 | 24 / 10 / 1 / 65 | the outputs, or the next block | `state-2-0` in 55%; +43 ms |
| result | 174 | 272 | | | |

Over the whole block, up to the last 90%: coordinator: 3 / 39 / 0 / 58; shard: 26 / 20 / 0 / 54; state: 15 / 25 / 0 / 60.

### Sustained

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 3 / 3 / 3 | 3 / 3 / 3 | 0 / 23 / 0 / 77 | the client | |
| assigned | 17 / 19 / 23 | 13 / 16 / 21 | 17 / 31 / 0 / 52 | the assignment, or the run | `shard-6` in 16%; +1 ms |
| summarized | 18 / 22 / 26 | 17 / 19 / 27 | 78 / 12 / 0 / 10 | the run | `shard-5` in 15%; +4 ms |
| planned | 28 / 28 / 28 | 179 / 179 / 179 | 11 / 36 / 0 / 53 | the summaries | |
| prefetched | 24 / 30 / 35 | 22 / 27 / 33 | 42 / 21 / 0 / 36 | the replicas' values | `shard-5` in 16%; +7 ms |
| verified | 26 / 32 / 37 | 23 / 25 / 32 | 33 / 20 / 0 / 47 | the run | `shard-15` in 10%; +7 ms |
| executed | 45 / 46 / 48 | 188 / 191 / 192 | 11 / 22 / 0 / 68 | the program and the serial executor | `shard-14` in 16%; +3 ms |
| collected | 51 / 56 / 59 | 194 / 198 / 199 | 21 / 43 / 0 / 36 | the shards' outputs | `state-1-2` in 21%; +7 ms |
| staged | 52 / 58 / 62 | 195 / 199 / 200 | 52 / 13 / 1 / 34 | the shards' outputs | `state-0-0` in 30%; +8 ms |
| logged | 54 / 61 / 68 | 197 / 204 / 208 | 33 / 15 / 1 / 52 | the outputs, or the next block | `state-0-0` in 37%; +10 ms |
| committed | 61 / 61 / 61 | 203 / 203 / 203 | 0 / 43 / 0 / 57 | the replicas' votes | |
| hashed | 55 / 65 / 70 | 198 / 204 / 207 | 16 / 22 / 0 / 61 | the outputs, or the next block | `state-0-0` in 39%; +12 ms |
| result | 64 | 213 | | | |

Over the whole block, up to the last 90%: coordinator: 2 / 36 / 0 / 61; shard: 16 / 22 / 0 / 62; state: 9 / 21 / 0 / 69.

### Base

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 3 / 3 / 3 | 5 / 5 / 5 | 0 / 29 / 0 / 71 | the client | |
| assigned | 7 / 10 / 10 | 9 / 28 / 28 | 27 / 37 / 0 / 36 | the assignment, or the run | `shard-10` in 18%; +1 ms |
| summarized | 8 / 11 / 11 | 10 / 40 / 40 | 69 / 14 / 0 / 18 | the run | `shard-10` in 23%; +2 ms |
| planned | 14 / 14 / 14 | 48 / 48 / 48 | 22 / 44 / 0 / 34 | the summaries | |
| verified | 14 / 19 / 19 | 16 / 52 / 52 | 33 / 23 / 0 / 45 | the run | `shard-10` in 15%; +4 ms |
| prefetched | 13 / 19 / 19 | 14 / 53 / 53 | 3 / 18 / 0 / 78 | the replicas' values | `shard-8` in 18%; +3 ms |
| executed | 25 / 27 / 27 | 59 / 64 / 64 | 12 / 23 / 0 / 64 | the program and the serial executor | `shard-13` in 20%; +1 ms |
| collected | 29 / 33 / 38 | 66 / 67 / 68 | 26 / 41 / 1 / 32 | the shards' outputs | `state-0-0` in 41%; +8 ms |
| staged | 30 / 34 / 40 | 67 / 68 / 70 | 26 / 22 / 2 / 50 | the shards' outputs | `state-0-0` in 45%; +10 ms |
| committed | 37 / 37 / 37 | 73 / 73 / 73 | 0 / 46 / 0 / 54 | the replicas' votes | |
| logged | 31 / 38 / 46 | 69 / 72 / 72 | 12 / 18 / 1 / 69 | the outputs, or the next block | `state-0-0` in 51%; +14 ms |
| hashed | 31 / 38 / 46 | 68 / 71 / 82 | 12 / 15 / 1 / 72 | the outputs, or the next block | `state-0-0` in 55%; +14 ms |
| result | 40 | 76 | | | |

Over the whole block, up to the last 90%: coordinator: 2 / 42 / 0 / 56; shard: 17 / 24 / 0 / 58; state: 8 / 24 / 0 / 67.

### Why the last ones were last

- **Slower machines, in most blocks.** All slices of a preloaded block are equal, yet one shard was last at most stages of half of the blocks, and
  its machine had 1.17 s stolen for each second of work. In another run, one such shard delayed each of the 14 slowest blocks, at up to six steps.
  The slow machines changed within minutes. A stolen core stalls for 20 to 130 ms, and the failure detector rightly takes that for noise.
- **Waiting for others, by design.** The plan needs every summary, the serial executor every request, and a replica every output. So each block
  pays four times for its slowest shard, and the machines wait for about 60% of the time.
- **More work, on one machine.** The serial executor receives 5.9 MB, which takes 14 ms, and then runs the rules for 7 ms. That is most of the
  row `executed`; the rest is the slowest shard's request.
- **Faults.** A late read or output costs a round trip, and half of the blocks have a late read. No late message cost 2 s.
- **The client's link,** for whole blocks: the last run arrives after 79 ms. Their outputs have 26 MB, because two replicas of three get whole keys.
- The slowest replica's extra 10 to 50 ms rarely delays a commit, and the disk takes at most 2% of any row.

### At the limits

`70b27b13`, one run each, with every root verified:

| load | blocks | result | what limits it |
|---|---|---|---|
| `hot-accounts`, peak, preloaded | 30 | p50 83, slowest 142 ms | as `skewed`, with half the bytes of requests |
| `uniform`, peak, preloaded | 30 | p50 132, slowest 294 ms | the replicas: 55 ms from the last output to the last root, for up to 900,000 changes |
| `skewed`, unpaced, blocks of 300,000 from one client, no late messages | 100 | 3.56 million a second | the client's link, at 3.6 Gbit/s; the nodes use 28 of their 88 cores |

So the machines mostly waited, and for the tail. [The changes](peak-latency.md#waiting-for-slow-machines) move work off slow machines and repeat reads.

## After: `c7bc09df`

These machines were slower and busier than the first: EPYC family 25 instead of 26, with half as much again of CPU time for a transaction, and up to 5 s stolen for
each second of work. **The tables do not compare with those above,** and the limit was not counted again; its CPU steps would grow by half, to about 55 ms for a preloaded block.
[The manual](../docs/performance.md#target-loads) has alternating runs.

### Peak, preloaded

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 3 / 3 / 3 | 23 / 23 / 23 | 0 / 26 / 0 / 74 | the client | |
| assigned | 7 / 9 / 11 | 26 / 29 / 29 | 28 / 19 / 0 / 53 | the assignment, or the run | `shard-11` in 14%; +2 ms |
| summarized | 9 / 11 / 15 | 28 / 30 / 32 | 52 / 33 / 0 / 15 | the run | `shard-9` in 17%; +9 ms |
| prefetched | 17 / 22 / 31 | 36 / 41 / 54 | 18 / 49 / 0 / 33 | the replicas' values | `shard-11` in 13%; +14 ms |
| verified | 7 / 28 / 68 | 27 / 44 / 89 | 34 / 21 / 0 / 45 | the run | `shard-8` in 12%; +65 ms |
| planned | 36 / 36 / 36 | 78 / 78 / 78 | 41 / 39 / 0 / 20 | the summaries | |
| executed | 104 / 106 / 108 | 291 / 297 / 350 | 23 / 24 / 0 / 53 | the program and the serial executor | `shard-4` in 20%; +19 ms |
| collected | 111 / 112 / 114 | 359 / 363 / 365 | 20 / 46 / 0 / 34 | the shards' outputs | `state-2-2` in 33%; +16 ms |
| staged | 116 / 121 / 123 | 363 / 368 / 370 | 92 / 5 / 0 / 3 | the shards' outputs | `state-2-2` in 43%; +26 ms |
| logged | 121 / 129 / 135 | 370 / 385 / 385 | 68 / 6 / 0 / 26 | the outputs, or the next block | `state-2-2` in 42%; +31 ms |
| committed | 132 / 132 / 132 | 381 / 381 / 381 | 0 / 73 / 0 / 27 | the replicas' votes | |
| hashed | 126 / 135 / 143 | 376 / 389 / 405 | 27 / 19 / 0 / 54 | the outputs, or the next block | `state-2-2` in 44%; +34 ms |
| result | 145 | 388 | | | |

Over the whole block, up to the last 90%: coordinator: 5 / 44 / 0 / 51; shard: 20 / 25 / 0 / 54; state: 23 / 21 / 0 / 56.

### Peak, whole

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 23 / 23 / 23 | 25 / 25 / 25 | 0 / 39 / 0 / 61 | the client | |
| assigned | 108 / 117 / 128 | 79 / 83 / 92 | 57 / 24 / 0 / 20 | the assignment, or the run | `shard-0` in 30%; +20 ms |
| summarized | 110 / 121 / 138 | 84 / 86 / 98 | 70 / 12 / 0 / 18 | the run | `shard-0` in 31%; +25 ms |
| prefetched | 117 / 132 / 153 | 94 / 122 / 127 | 48 / 14 / 0 / 39 | the replicas' values | `shard-0` in 47%; +36 ms |
| verified | 125 / 148 / 173 | 104 / 116 / 126 | 32 / 13 / 0 / 54 | the run | `shard-0` in 31%; +42 ms |
| planned | 154 / 154 / 154 | 154 / 154 / 154 | 42 / 24 / 0 / 34 | the summaries | |
| executed | 208 / 216 / 224 | 309 / 312 / 312 | 14 / 19 / 0 / 67 | the program and the serial executor | `shard-0` in 33%; +37 ms |
| collected | 228 / 240 / 257 | 319 / 336 / 344 | 37 / 39 / 0 / 24 | the shards' outputs | `state-0-1` in 41%; +42 ms |
| staged | 234 / 252 / 277 | 326 / 362 / 366 | 62 / 10 / 0 / 28 | the shards' outputs | `state-0-1` in 44%; +59 ms |
| logged | 241 / 266 / 305 | 333 / 385 / 391 | 35 / 11 / 1 / 53 | the outputs, or the next block | `state-0-1` in 49%; +80 ms |
| committed | 273 / 273 / 273 | 430 / 430 / 430 | 1 / 53 / 0 / 46 | the replicas' votes | |
| hashed | 252 / 290 / 326 | 347 / 401 / 463 | 22 / 11 / 1 / 65 | the outputs, or the next block | `state-0-1` in 49%; +92 ms |
| result | 282 | 455 | | | |

Over the whole block, up to the last 90%: coordinator: 3 / 49 / 0 / 47; shard: 27 / 20 / 0 / 53; state: 17 / 24 / 0 / 58.

### Sustained

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 3 / 3 / 3 | 2 / 2 / 2 | 0 / 28 / 0 / 72 | the client | |
| assigned | 15 / 20 / 24 | 13 / 16 / 16 | 26 / 35 / 0 / 39 | the assignment, or the run | `shard-5` in 16%; +5 ms |
| summarized | 18 / 25 / 30 | 17 / 24 / 28 | 77 / 16 / 0 / 8 | the run | `shard-0` in 17%; +9 ms |
| planned | 38 / 38 / 38 | 32 / 32 / 32 | 11 / 43 / 0 / 46 | the summaries | |
| prefetched | 26 / 39 / 48 | 24 / 31 / 35 | 36 / 26 / 0 / 38 | the replicas' values | `shard-0` in 25%; +19 ms |
| verified | 32 / 43 / 52 | 31 / 35 / 37 | 25 / 26 / 0 / 49 | the run | `shard-5` in 15%; +17 ms |
| executed | 66 / 70 / 72 | 145 / 153 / 166 | 8 / 24 / 0 / 68 | the program and the serial executor | `shard-3` in 23%; +15 ms |
| collected | 78 / 86 / 95 | 169 / 171 / 188 | 24 / 39 / 0 / 37 | the shards' outputs | `state-0-1` in 48%; +16 ms |
| staged | 80 / 93 / 105 | 171 / 177 / 205 | 43 / 15 / 0 / 41 | the shards' outputs | `state-0-1` in 48%; +20 ms |
| committed | 94 / 94 / 94 | 182 / 182 / 182 | 0 / 47 / 0 / 53 | the replicas' votes | |
| logged | 84 / 102 / 119 | 174 / 182 / 228 | 17 / 13 / 2 / 68 | the outputs, or the next block | `state-0-1` in 53%; +38 ms |
| hashed | 86 / 111 / 126 | 178 / 188 / 228 | 16 / 12 / 3 / 69 | the outputs, or the next block | `state-0-1` in 61%; +39 ms |
| result | 97 | 186 | | | |

Over the whole block, up to the last 90%: coordinator: 2 / 39 / 0 / 59; shard: 16 / 24 / 0 / 60; state: 12 / 26 / 0 / 62.

### Base

The slowest block had an election without a fault.

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 3 / 3 / 3 | 106 / 258 / 258 | 0 / 54 / 0 / 46 | the client | `coordinator-1` in 85%; +0 ms |
| assigned | 7 / 9 / 10 | 261 / 270 / 270 | 31 / 33 / 0 / 36 | the assignment, or the run | `shard-14` in 18%; +1 ms |
| summarized | 9 / 12 / 14 | 262 / 270 / 270 | 66 / 16 / 0 / 18 | the run | `shard-12` in 13%; +3 ms |
| planned | 18 / 18 / 18 | 277 / 277 / 277 | 16 / 60 / 0 / 24 | the summaries | `coordinator-1` in 85%; +0 ms |
| prefetched | 15 / 20 / 22 | 269 / 275 / 275 | 43 / 26 / 0 / 31 | the replicas' values | `shard-7` in 12%; +5 ms |
| verified | 17 / 23 / 24 | 261 / 270 / 270 | 24 / 25 / 0 / 51 | the run | `shard-0` in 13%; +5 ms |
| executed | 32 / 33 / 33 | 286 / 286 / 286 | 11 / 25 / 0 / 64 | the program and the serial executor | `shard-15` in 15%; +2 ms |
| collected | 36 / 43 / 49 | 291 / 294 / 303 | 26 / 41 / 1 / 32 | the shards' outputs | `state-1-0` in 27%; +13 ms |
| staged | 37 / 46 / 55 | 293 / 295 / 305 | 33 / 22 / 1 / 45 | the shards' outputs | `state-1-0` in 29%; +16 ms |
| committed | 50 / 50 / 50 | 304 / 304 / 304 | 0 / 58 / 0 / 42 | the replicas' votes | `coordinator-1` in 85%; +0 ms |
| logged | 40 / 54 / 68 | 295 / 302 / 311 | 16 / 21 / 1 / 63 | the outputs, or the next block | `state-1-0` in 29%; +24 ms |
| hashed | 41 / 56 / 68 | 296 / 302 / 316 | 14 / 21 / 1 / 64 | the outputs, or the next block | `state-1-0` in 31%; +27 ms |
| result | 53 | 308 | | | |

Over the whole block, up to the last 90%: coordinator: 2 / 51 / 0 / 47; shard: 16 / 24 / 0 / 59; state: 11 / 30 / 0 / 59.

### On the first machines

A development build with the same changes took 77, 71 and 69 ms for preloaded blocks, which is 1.6 times the limit. Its trace of messages, in the last of those runs:

| step, median ms | half | 90% | last | limit |
|---|---|---|---|---|
| summaries arrive | 7 | 8 | 9 | 6.5 |
| programs arrive | 13 | 14 | 16 | 9.5 |
| requests arrive | 28 | 31 | 32 | 26.5 |
| replies leave | 41 | 41 | 41 | 26.5 |
| replicas have all outputs, of those before the result | | | 53 | 29.5 |
| committed | | | 66 | 43 |
| result | | | 69 | 44 |

## What stood in the way at `c7bc09df`

The typical peak block is within twice the limit on the first machines, preloaded or whole, and base load is at 2.2 times. No p99 is, and nothing is on the second machines.

1. **Stolen cores of the machines that have no substitute.** Placement avoids slow shards, but not a slow leader. On the first machines, of the three slowest blocks of each of six runs after
   the changes, 7 of 18 had four or more summaries or requests about 20 ms late at once. On the second, the plan came after 31 to 35 ms under one coordinator, and after 84 to 104 under the other, which had 5 s stolen for each
   second. The leader was not replaced, perhaps because [the rule](../docs/protocol.md#handover) discounts the delay that large blocks explain. Choosing the leader by its stolen time was not built.
2. **Slow machines change faster than an estimate.** Several other slow blocks waited 40 to 65 ms for a shard that the estimate had kept. Removing that needs every slice on two
   shards, which doubles the client's upload and the signatures.
3. **A second batch is not free on slow processors.** On the second machines, the last signature was verified 54 to 61 ms after the scheduled time, against 11 to 13 with `70b27b13` under the same leader; see
   the row `verified`. The bound of 16 capacities grows with the measured round trip, so it is too generous on busy hosts. A bound in time, from the lead that the client observes, was not built. With that leader the
   median was no worse (134 to 150 ms against 136 and 163), and the p90 was 234 to 415 against 193 and 265.
4. **One link and one core for the dependent transactions:** 24 ms from the median request's departure to the replies, against a limit of 15. The requests share the link and all end together, so the rules cannot overlap with them.
5. **At base load,** nine hops and the upload are 13 of the limit's 18 ms. A hop takes 1.4 ms in the median and 2 to 3 for the last of eight.
6. **Unpaced,** the client's link carries 3.6 Gbit/s. Feeders were not run, because each would first sign all 180 million transactions of a 60 s run.

## After the work before the ordering: `2506b36d`

EPYC family 25, for which the limits are about 55 ms at peak load and 20 at base load, by estimate. A hop was the same as above.

### Peak, preloaded

With IFMA. The median machine had 0.08 s stolen for each second of work, the worst 0.7, and the client 0.37. This build still gave the batches to [the fewest shards](stolen-time.md).

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 2 / 2 / 2 | 550 / 550 / 550 | 19 / 18 / 0 / 63 | the client | |
| planned | 2 / 2 / 2 | 623 / 623 / 623 | 24 / 34 / 0 / 42 | the summaries | |
| assigned | 5 / 7 / 7 | 557 / 565 / 565 | 14 / 23 / 0 / 63 | the assignment, or the run | `shard-12` in 22%; +0 ms |
| summarized | 5 / 7 / 7 | 557 / 607 / 607 | | the run | `shard-12` in 24%; +0 ms |
| prefetched | 5 / 7 / 7 | 557 / 615 / 615 | 74 / 19 / 0 / 7 | the replicas' values | `shard-12` in 23%; +0 ms |
| verified | 5 / 8 / 8 | 557 / 653 / 653 | 45 / 26 / 0 / 28 | the run | `shard-12` in 19%; +1 ms |
| executed | 33 / 36 / 37 | 677 / 688 / 688 | 22 / 28 / 0 / 50 | the program and the serial executor | `shard-3` in 17%; +3 ms |
| collected | 40 / 44 / 62 | 690 / 692 / 754 | 81 / 12 / 0 / 7 | the shards' outputs | `state-0-2` in 57%; +21 ms |
| staged | 44 / 50 / 75 | 695 / 699 / 764 | 69 / 6 / 1 / 24 | the shards' outputs | `state-0-2` in 61%; +31 ms |
| logged | 47 / 58 / 90 | 702 / 705 / 770 | 33 / 9 / 2 / 56 | the outputs, or the next block | `state-0-2` in 62%; +43 ms |
| committed | 59 / 59 / 59 | 707 / 707 / 707 | 0 / 55 / 0 / 45 | the replicas' votes | |
| hashed | 49 / 60 / 97 | 703 / 708 / 783 | 18 / 13 / 0 / 68 | the outputs, or the next block | `state-0-2` in 63%; +49 ms |
| result | 64 | 725 | | | |

Over the whole block, up to the last 90%: coordinator: 6 / 37 / 0 / 57; shard: 23 / 24 / 0 / 53; state: 34 / 20 / 0 / 45.

### Base

`a83484bb`, with AVX2.

| stage | typical: half / 90% / last, ms | slowest 1% | computing / sending / disk / waiting, % | waiting for | usually last; the last node's extra busy time |
|---|---|---|---|---|---|
| received | 3 / 3 / 3 | 3 / 3 / 3 | 0 / 34 / 0 / 66 | the client | |
| assigned | 7 / 8 / 10 | 6 / 9 / 13 | 30 / 37 / 0 / 34 | the assignment, or the run | `shard-15` in 16%; +1 ms |
| summarized | 7 / 9 / 11 | 8 / 10 / 14 | 83 / 15 / 0 / 2 | the run | `shard-15` in 13%; +1 ms |
| planned | 14 / 14 / 14 | 17 / 17 / 17 | 16 / 56 / 0 / 28 | the summaries | |
| prefetched | 13 / 17 / 19 | 14 / 23 / 28 | 76 / 19 / 0 / 5 | the replicas' values | `shard-6` in 16%; +4 ms |
| verified | 20 / 26 / 29 | 22 / 29 / 32 | 44 / 19 / 0 / 36 | the run | `shard-10` in 11%; +7 ms |
| executed | 33 / 34 / 34 | 36 / 37 / 58 | 10 / 22 / 0 / 68 | the program and the serial executor | `shard-15` in 28%; +1 ms |
| collected | 36 / 38 / 40 | 61 / 63 / 67 | 23 / 55 / 0 / 22 | the shards' outputs | `state-0-2` in 30%; +1 ms |
| staged | 37 / 40 / 42 | 62 / 65 / 71 | 72 / 13 / 1 / 15 | the shards' outputs | `state-0-2` in 31%; +1 ms |
| logged | 39 / 42 / 46 | 64 / 68 / 75 | 56 / 12 / 1 / 31 | the outputs, or the next block | `state-0-2` in 35%; +3 ms |
| committed | 44 / 44 / 44 | 68 / 68 / 68 | 0 / 69 / 0 / 31 | the replicas' votes | |
| hashed | 41 / 44 / 47 | 66 / 73 / 79 | 18 / 20 / 0 / 63 | the outputs, or the next block | `state-0-2` in 43%; +2 ms |
| result | 47 | 71 | | | |

Over the whole block, up to the last 90%: coordinator: 3 / 52 / 0 / 45; shard: 30 / 23 / 0 / 47; state: 12 / 29 / 0 / 58.

## What stands in the way of twice the limit

The typical preloaded block is within it. No p99 is, and base load is not.

1. **The client's host.** The slowest peak block above reached the leader 550 ms late, because the client awaits its uploads. In twelve runs on one set, the slowest block took 92 and 259 ms in the two runs
   in which the client had under 0.2 s stolen for each second of work, and 303 to 529 ms in the ten with more. No change of the nodes can hide that. Dedicated cores were not available.
2. **From the program to the last output: 30 ms.** The serial executor needs 10 ms of one core after the last request; [decoding on a second core](request-templates.md) is not built.
3. **From the last output to the commit: 22 ms.** It is the second replica of the slowest of four partitions. The median replica has its root 12 ms after the last output.
4. **Base load gained nothing in the median.** Its blocks are whole, so nothing can precede the ordering. Nine hops and the upload are 13 ms, signatures end 19 ms after the upload without IFMA,
   and [the client's part](base-load-submission.md) can gain 3 ms at most.
