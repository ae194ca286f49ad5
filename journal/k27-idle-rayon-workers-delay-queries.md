# K27: beside busy programs, a replica's queries waited for an idle thread's yields

**Found by.** Runs of the end-to-end tests on a loaded machine, and a model-run test on separate machines. [An earlier fix](k20-starvation-by-niceness.md) shortened the time slice.

**Symptom.** Beside many busy loops in its scheduling group, a replica's queries timed out.

**Cause.** A job thread handed each query, load or catch-up job to a rayon pool. An idle rayon worker calls `sched_yield` 32 times before it sleeps, and on Linux 7.3 each call forfeited its time slice.
At nice 19 beside 16 loops on a core, the next slice comes after 2.2 s. `/proc/PID/task/*/schedstat` showed it: the query workers were runnable for 30 s, were scheduled 14 times, and ran for under 1 ms of their share of 27 ms.
Idle workers at nice 10 were scheduled 34 times, in 5 or 10 s.

**Fix.** The job thread is the first thread of its rayon pool (`use_current_thread`), and sleeps on the job queue. The others run only its parallel sections.

**Measured.** One replica and the loops in one session on 2 cores, the other nodes elsewhere; 30 transactions every 300 ms; `kiroa get`; debug builds, one run of 20 or 25 s each:

| loops | clients | before: median, maximum | after |
|---|---|---|---|
| 32 | 1 | 1.16 s, 1.9 s | 0.14 s, 2.2 s |
| 32 | 5 | 3.97 s, 4.2 s | 0.05 s, 2.2 s |
| 96 | 5 | 3 of the measuring client's 3 timed out after 10 s | 0 of 61; 0.14 s, 6.7 s |

**Not reproduced,** with three replicas and 32 loops beside one, before the fix:

| report | observation |
|---|---|
| An emptied replica does not rejoin. | With 100,000 accounts and 300 transactions a block it voted after 10 s. With a million and 5,000 it had its state after 31 s; after the fix, in 25 s, and it was admitted after 35 s. |
| It shows as unreachable at a low height. | With 25,000 transactions a block it became a learner, answered every status, and advanced by 1.9 of 3.3 blocks a second, before and after. |
| A starved thread's lock blocks the others. | Threads at nice 19 leave the state machine's mutex to the I/O threads. Under queries or scrapes from five clients, the median block took 29 to 33 ms, as without them, and the slowest 156 to 196 ms. A query does hold a stripe's read lock, so a longer run or larger queries may show it. |

**What remains.** The shares themselves. A query thread that has used its slice waits 2.2 s in the runs above, and a replica whose share is below the load does not catch up. A scrape took 0.8 s, at its thread's share.
A parallel section and a contended `parking_lot` lock still yield.

**Test.** `job_runs_on_the_thread_that_dequeues_it_and_its_rayon_pool_has_one_niceness`. It checks the threads, because a test of the latency would be timed.

**Cost.** None resolved: with 25,000 transactions a block, the median latency was 67 and 36 ms after the fix and 38, 38 and 31 ms before, on a machine with varying load. A state node has six threads fewer. Threads of low priority now take their pool's queue lock, as signature threads do.
