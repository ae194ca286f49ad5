# A leader that is short of processor time

## Problem

With 8 busy loops on its 4 cores, the leader kept its role, and preloaded peak blocks took 165 / 263 ms (p50 / p99). The rule for a slow leader compares the
latency of heartbeat rounds. The scheduler wakes a thread that has slept within a few milliseconds however busy its core is, so those rounds hardly changed,
and up to 20 ms of them count as the leader's own load.

## Why the plan suffers

In a trace of the production layout, a planning job with 2 to 4.7 ms of CPU time took 13 to 46 ms, of which at most 6.5 were spent in the pool's queue.
It is no fault of the priorities: a coordinator's critical jobs and I/O threads all have nice 0 and a slice of 1 ms. The loops were in sessions of their own, so each
was a scheduling group with the weight of the whole coordinator, and niceness acts only within a group. A third of a core would explain a factor of three.
The probable cause of the rest, not verified, is that the kernel divides a group's weight among the cores on which it has recently run.
Only `threads.realtime_priority` or a higher `cpu.weight` changes that share, and both need a privilege.

## Options

| signal | verdict |
|---|---|
| The plan's time against its own history | A leader that is slow from the start has no history, and a long plan can be honest work. It only triggers a comparison. |
| Wall time against CPU time, or the run-queue delay | A standby mostly sleeps, so it has no comparable figure. Neither shows stolen time reliably. |
| Idle time or pressure of the host | It misses a control group's quota, and counts programs of low priority that delay nothing. |
| **The same job on every coordinator at the same time** | Chosen. Wall time includes the run queue, quotas, stolen time and a slower processor. It needs no clock in a state machine, so the simulator runs it. |

[The protocol](../docs/protocol.md#handover) has the rule. The reasons for its parts:

- **The job grows with the block,** so small blocks, for which the leader's processor does not matter, cause no handover. A job of 6.3 ms took 43 to 81 ms beside two loops on one core.
- **Eight wins in a row,** each by a factor of two, because on busy machines either side wins some comparisons. With both coordinators starved, the jobs took 16 to 76 ms, and differed by up to 2.3 times.
- **The leader chooses the moment,** right after a commit, so that the election ends before the next block is due. It stays active until the successor's epoch deposes it, so a lost request costs nothing.
- **The backoff** is for a leader whose own load makes it slow. Its successor would hand back.

## Result

On the production layout, on slower and busy hosts, with 8 busy loops on the leader's 4 cores: its job took 28 to 51 ms and the standby's 6.6 to 8.2 ms. It handed over 0.9 s after its first comparison,
and the election took 37 ms. No block was late. The successor's first block took 206 ms, and the next 20 took 54 to 141 ms, as before the fault. That is one run.

With two loops on each coordinator's only core, the leader stayed in one run of 4 s. On one machine whose other nodes were short of cores, so that blocks had a backlog, the leader was replaced
in three of three runs, but never by this rule.

## Cost

A large block or a slow plan is followed by one job of about 30 ns a transaction on each coordinator, at most twice in 300 ms. A starved leader runs eight, which delay
the two or three blocks before the handover further.

## Not covered

- A leader that already has a backlog starts no comparison. Only its heartbeat rounds can then replace it.
- A leader that is less than about 2.5 times as slow, or only at times, stays. That includes most hosts that steal time.
