# Scheduling 21 processes on 32 cores

## Problem

Between `received` and `executed`, about 150 ms of CPU time becomes runnable within a few milliseconds:
65 ms of signature checks, and many short steps that depend on each other. A trace of context switches
over 30 blocks showed the short steps waiting:

| threads | running, ms a block | preempted and waiting, ms a block |
|---|---|---|
| coordinator I/O | 7.1 | 4.9 |
| shard I/O | 26.3 | 9.7 |
| state I/O | 17.4 | 17.8 |
| state critical | 19.7 | 10.4 |

A woken thread was often put on its waker's core, and the loser waited for the rest of a default time
slice or for a 4 ms tick. Meanwhile the cluster used about half of the cores.

**All runs shared the machine with builds and tests of low priority, which filled the other cores.** My
explanation for the stacking, not verified, is that Linux stops searching for an idle core when a cache
domain is that busy. An idle machine should suffer less.

## Options

Commit p50 in ms, 20,000 transactions every 50 or 60 ms over 5 million accounts. Each series alternated
its variants; compare only within a column.

| policy | series 1 | series 2, faster trie |
|---|---|---|
| default slices; signatures at nice 5 with a 20 ms slice (before) | 28.5 | 28.2, 28.0 |
| I/O slice 0.3 ms | 27.9 | |
| I/O 0.5 ms, critical 1 ms; signatures `SCHED_BATCH`, nice 10 | 22.7 | 23.3, 25.3 |
| the same with I/O and critical both 1 ms | | 21.2, 22.9 |
| the same with I/O 1 ms, critical 3 ms | | 27.8, 30.6 |
| I/O 0.5 ms, critical 1 ms; signatures `SCHED_IDLE` | | 29.8, 29.0; p90 80, 42 |
| critical `SCHED_BATCH`, signatures `SCHED_IDLE` | 70.5 | |
| I/O and critical `SCHED_FIFO` | 19.1 | |
| every thread `SCHED_FIFO` | 18.4 | |

With I/O and critical threads at 1 ms, one more change each:

| change | commit p50 | note |
|---|---|---|
| none (chosen) | 22.8, 20.5 | |
| signatures `SCHED_BATCH` | 21.3, 22.1 | |
| each signature thread pinned to its own core | 22.8, 21.7 | |
| pinned only while it sleeps | 22.8, 21.7 | |
| writes beyond the sixth of a batch left to other threads | 22.5, 20.8 | more CPU time |
| 4 signature threads a shard, jobs of 330 | 21.2, 18.3 | 0.6 to 0.7 µs more a transaction; the machine was less busy in the second run |
| signatures at nice 0 | 20.6, 17.9 | the machine was less busy in both runs |

In a saturated pipeline, signatures at nice 15 gave 2.05 and 1.92 against 1.84 and 1.81 million
transactions a second while the machine was partly idle, and 1.36, 1.53 and 1.53 against 1.61, 1.62 and
1.67 million while it was full. Nice 0 changed nothing there. Nice 5 stays.

I/O thread counts of 1 (28.4, 26.5 ms) and 2 (25.5 ms) for every role were no different from the derived
counts (26.8, 27.1 ms).

## Choice

I/O, API, critical and log threads ask for a 1 ms slice, which needs no privilege and takes effect on
Linux 6.12 and later. My first guess, `SCHED_IDLE` for signatures, was the worst: any neighbor starves it.

`threads.realtime_priority` selects `SCHED_FIFO`, for which the kernel always picks the core with the
lowest priority. Over 50 million accounts on the busy machine it gave p50 20.1 and 20.3 ms and maxima of
24.3 and 24.6 ms, against p50 28.3, 23.9 and 24.6 ms and maxima of 74, 33 and 42 ms. It is off by default:
it needs a privilege and can starve other programs.

The idle cluster of 21 nodes used 199 ms of CPU time in 10 s, 2% of one core.

## Open

A block of one transaction took 4.3 to 5.5 ms, with or without `SCHED_FIFO`, against a goal of 3 ms. In
the 4.4 ms run, 0.8 ms passed before `received`, 1.6 ms more until `staged`, 1.2 ms in the log's fsync on a
disk that others used, and 0.8 ms until the client had the result.
