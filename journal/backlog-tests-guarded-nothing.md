# The backlog tests passed without the mechanisms that they were written for

**Found by** a review of the fixes of [F119](f119-slow-disk-is-taken-for-a-stall.md) and [F120](f120-overload-feeds-itself.md).

**Cause.** The scenarios in `backlogs.rs` were too mild for the leader to repeat much work. In harsher ones, repeated work slows one block at a time
too, so the ratio of the two hides it.

**Fix.** Each test also runs a harsher scenario with several seeds, and has an absolute bound on their sum.

| scenario | bound | with the leader's wait | without it |
|---|---|---|---|
| 10 reads a second | fewer retries than blocks | 0 to 7 retries, 34 to 43 blocks | 96 to 231 retries, 19 to 30 blocks |
| bulk links of 50 kbit/s | 840 bytes a transaction | 630 to 790 | 720 to 1,680, and 1,080 on average |

**What they still do not guard.** These have only their own tests, which the group `overload` in `benchmarks/mutations` names:

- The sharing of reads. A simulated job fills the cache when it starts, so its duplicate reads nothing.
- The dropping of obsolete messages. It affects only what waits behind a link's window of 4 MiB, and disabling it changed no count in these scenarios.
- The credit of hedges and the halving of the window.

**Open.** These results are from the simulator, with every mechanism enabled, blocks of up to 300 transactions and a limit on all traffic of the replicas.
Each now has an expected failure in `backlogs.rs`, and the cause of the first is unknown.

- At 500 kbit/s, a backlog had 64%, 101% and 73% of the speed of one block at a time in three seeds. The goal is 85%. At `76f4faac`, six seeds had 45 to 82%, and one of them 24 s without a commit.
- At 200 kbit/s, in the one seed that was run, no block committed for 30 s, with or without a backlog.
