# Node driver, threads and transport

## Problem

A block passes through about six messages and as many jobs in sequence. On this virtual machine,
waking a sleeping thread costs tens of microseconds, and far more when signature checks fill every
core. The usual design (reader task, channel, machine thread, channel, writer task) has three wakeups
for each message. The target for a block of one transaction is 3 ms, and 21 idle processes may use 5%
of one core.

All figures are from a 32-core AMD EPYC virtual machine with a load average of 65 to 140 from
unrelated builds and tests. Medians of end-to-end latency were noise, so the comparisons use minimums,
low percentiles, CPU time and event counts. Variants ran alternately, selected by temporary switches.

## Who runs the state machine

The endpoint is behind a mutex, and the thread that has an input runs it. Frames are queued under the
mutex, which keeps their order. The same thread encodes, encrypts and writes them after releasing it.

One frame between two transports in one process, 1,000 frames, three runs:

| sender | p10 (µs) | p50 (µs) |
|---|---|---|
| writes on its own thread (chosen) | 16, 15, 16 | 25, 19, 20 |
| wakes the connection's task | 92, 63, 35 | 137, 72, 45 |

`kiroa bench --accounts 1000 --transactions 1 --interval 8ms`, each change alone:

| variant | context switches, start-up and 300 blocks | minimum latency of 200 blocks (ms) |
|---|---|---|
| chosen | 140,653; 143,930 | 4.49, 2.48, 3.04 |
| every write by the connection's task | 160,548; 162,132 | 4.65, 3.22, 3.60 |
| every job completion through an I/O thread | 161,013; 160,310 | 3.77, 2.97, 3.63 |

Each shortcut saves about 60 context switches a block. The latency gain is not established: in the
same runs, the chosen variant's p50 was 21.1, 4.4 and 25.7 ms, twice the worst of the three.

These choices were reasoned, not measured:

- Signature and background jobs do hand their completions to an I/O thread. They run at low priority
  and could be preempted while holding the mutex.
- They get a higher nice value and a long time slice, not `SCHED_IDLE`, under which any busy neighbor
  would starve verification and cause retries.
- Jobs run on plain threads and use rayon only inside. A rayon worker that waits in `join` steals other
  jobs, which could need a lock that it holds.
- Of several writes above 64 KiB, all but one go to the connections' tasks, so the coordinator encrypts
  slices in parallel.
- gRPC has its own tokio runtime, so receiving a block does not delay peers' frames.

The idle cluster (1 coordinator, 16 shards, 4 state nodes; 430 threads) used 79 ms of CPU time in 5 s:
1.6% of one core.

## Timers

| 500 µs delay, three runs | p10 (µs) | p50 (µs) |
|---|---|---|
| `tokio::time::sleep`, alone | 1,123, 1,107, 1,105 | 1,247, 1,251, 1,209 |
| `timerfd`, as `--inject-latency 500us`, with the frame's transit (chosen) | 589, 591, 568 | 610, 645, 594 |

The injected latency therefore errs on the slow side, by the wakeups of the timer and the receiver.
The link layer's probes use the same timer, which any thread can move without waking another.

## TLS provider

| AES-128-GCM seal, 16 KiB records, best of 200, three runs | GB/s |
|---|---|
| aws-lc | 11.5, 11.5, 16.2 |
| ring | 6.4, 6.0, 6.2 |

The first version used aws-lc's defaults for everything. A profile showed that its jitter entropy
source took over a third of the start-up time, which is also the time that a restarted node is absent.

| CPU time of a node's first 1.5 s, mean of 21 nodes, three runs | ms |
|---|---|
| aws-lc with default keys and groups | 114, 148, 197 |
| ring for randomness, signatures and key exchange; P-256 keys | 77, 77, 156 |
| and X25519 first (chosen; not alternated with the rows above) | 34, 41, 33 |

I first blamed the P-384 arithmetic in the profile on the certificates alone. The default key exchange
group was P-384 too. The choice keeps aws-lc's cipher, and gives up post-quantum key exchange.

rustls reads 4 KiB at a time, so a 128 KiB buffer sits under it. For 20 blocks of 20,000 transactions,
the whole benchmark made 169,812 system calls with the buffer and 203,337 without it (one run each).
The buffers cost about 8 MB of resident memory in each shard. Their effect on CPU time was below the noise.

## Allocator

`kiroa` uses mimalloc with its defaults; it was not compared with the system allocator. One run each,
60 blocks of 20,000 over 100,000 accounts:

| setting | resident at the end: 16 shards, 4 state nodes | CPU µs a transaction: shards, state |
|---|---|---|
| default | 1.40 GB, 933 MB | 10.1, 5.9 |
| `MIMALLOC_PURGE_DELAY=30000` | 1.23 GB, 940 MB | 8.3, 5.9 |
| `MIMALLOC_ALLOW_THP=0` | 502 MB, 547 MB | 8.1, 4.8 |

Huge pages for each thread's heap cost memory. The default stays until the effect on a large state,
where huge pages should help, is measured.

## Open

The API threads of all nodes, which also answered the benchmark's diagnostics, used about 8 ms of CPU
time for each block of 20,000 transactions under this load. The goal for receiving a block is 2 ms of
elapsed time. `Block::parse` took 1.3 ms of it, copies 1.2 ms and
decryption 0.3 ms. Parsing could overlap with hashing. The I/O threads used a third of the nodes' CPU
time, spread over wakeups, system calls and copies for about 570 messages a block and their
acknowledgements.
