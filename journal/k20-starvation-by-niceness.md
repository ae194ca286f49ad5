# K20, K32: busy programs starved catch-up and queries

**Found by.** Runs of the end-to-end tests on a loaded machine.

**Symptom.** Beside busy programs in its scheduling group, a wiped replica did not rejoin, and a query missed a timeout of
60 s. Two chaos tests and one query test failed there.

**Cause.** There were two.

1. Catch-up ran at nice 19, with a seventh of the weight of the critical jobs that it must outrun.
2. Threads of low priority asked for a time slice of 20 ms. Linux orders threads by slice divided by weight, so one at
   nice 19 waited up to 1.4 s for each busy program whenever it woke, and a query wakes several.

**Fix.** Loading, checkpoints and catch-up get at most `critical_nice`. Queries are a job class of their own and stay at
`background_nice`. The slice is 2 ms, which urgent threads with their 1 ms still preempt.

**Tried first.** The first change alone. It shortened a rejoin from 4 to 11 s to under 2 s, but four of five runs on a
loaded machine still failed, waiting for queries.

**Measured.** `kiroa chaos --shards 3 --partitions 2 --accounts 1000 --transactions 30 --interval 100ms --faults
replica-wipe,replica-old-disk` on 2 cores, started by the same shell as the busy loops:

| busy loops | before | after |
|---|---|---|
| 2 | three of three finished; the longest rejoin took 11, 9 and 8 s | three of three; 0.5, 0.5 and 0.7 s |
| 6 | none of three finished its first fault | three of three; 1.3, 1.0 and 1.0 s |

With 2 loops the earlier build failed only if other work also ran on those cores.

**Tests.** `catch_up_has_the_niceness_of_critical_jobs_and_queries_have_the_highest`,
`thread_at_nice_19_waits_less_than_a_block_interval_beside_two_busy_programs`. They check the priorities, because a test
of the rejoin itself would be timed.

**Cost.** A state node has three more job threads, each with its rayon pool. Four alternating runs of `skewed` over
10 million keys on 32 cores resolve no cost: p99 at 300 ms was 46, 41, 48 and 56 ms before, and 41, 37, 45 and 42 ms after;
throughput was 1.46, 1.55, 1.27 and 1.35 million transactions/s before, and 1.55, 1.52, 1.28 and 1.23 after. These runs have no
checkpoint, which now competes with blocks on equal terms on a host without an idle core.
