# Parallel sections of the trie

## Problem

Resolving and hashing a block are 32 tasks each, of 50 to 300 µs. In the cluster, staging ended 5.6 ms
after the last output arrived and hashing 6.2 ms later, although their work is about 0.4 and 1.5 ms for
each of 8 threads. A quarter of the state nodes' samples were in the kernel, mostly context switches,
wakeups and `sched_yield`. With rayon, the caller sleeps, workers wake each other in a chain, a `join`
waits for whichever worker was preempted, and every worker yields in a loop afterwards.

All figures are from `kiroa bench --accounts 50000000 --blocks 200` on a 32-core virtual machine with a
load average of 50 to 120 from other work, at raised priority.

## Choice

The caller claims tasks from a shared counter and wakes all workers itself. It waits only for tasks
that were started, and workers sleep at once. Background jobs keep their rayon pool and its priority.

| `--interval 50ms`, one run each | state µs a transaction | last output to staged | staged to hashed |
|---|---|---|---|
| rayon | 9.08 | 5.6 ms | 6.2 ms |
| these workers, with the first row of changes in [trie-lookups.md](trie-lookups.md) | 6.04 | 2.5 ms | 3.6 ms |

Those other changes account for about 0.7 µs of the 3.0.

## Smaller changes

| change | effect |
|---|---|
| each shard's output is grouped by stripe when it arrives, instead of all in one serial pass | last output to staged on a node, saturated: p50 1.1 ms before, 0.8 to 0.9 ms after; p10 0.8 and 0.6 ms |
| pruning is a critical job | the background pool's context switches had been 2.8% of the samples; pruning also holds the version list's lock, which staging takes |

## Tried without a gain

- **Fewer hashing threads while the next block executes.** With about 4 or 2 threads instead of 8,
  throughput was 2.30 and 2.28 million/s against 2.21 in one round, and 1.80 and 1.67 against 1.77 in the
  next. Hashing ended up to 3 ms later.
- **Background threads at normal priority.** An export holds a stripe's read lock at nice 10, so I
  expected priority inversion. With a checkpoint running at four times the default pace, the p99 from
  staged to hashed was 13.2 and 13.6 ms at nice 10, 13.7 ms at nice 0, and 11.7 and 12.6 ms without a
  checkpoint.
