# Fault figures on a shared machine

The runs of `benchmarks/faults.sh` take over an hour one after another, so they share one machine.

The first full-length attempt, at commit `14b6bf9`, was stopped after 3 minutes: a release build ran
during its first 20 s, and two more clusters loaded their genesis. Its healthy runs had a p99 of 960 ms
(`uniform`) and 4,249 ms (`skewed`, with 44 retried attempts), all in that period. The second attempt
started every cluster before any load, and is the one in `docs/performance.md`.

The first attempt still shows something: under CPU starvation `skewed` retries far more than `uniform`
(44 against 3). A comparison run on an oversubscribed host also had a 4 s block on `skewed`. Spurious
timeouts are the suspected cause, and have not been investigated.
