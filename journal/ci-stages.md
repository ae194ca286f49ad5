# Concurrent CI stages, and known issues that can fail

**Problem.** `.ci/run` took 1,962 s on 32 cores, because its stages and Cargo's test executables ran one at a time. The tests of known issues had a non-strict `xfail` that accepted any error.

**Options.** All times are single runs on 32 cores that also ran other builds.

| option | result | kept |
|---|---|---|
| nextest, 14 tests at a time | 337 s for 1,306 tests; one simulator test took 228 s and ended last | yes |
| the longest tests first, 20 at a time, with thread pools of 2 or 3 in the end-to-end fixture | 259 s beside the Python tests; the three changes were not timed separately | yes |
| pytest-xdist for `python/tests` | 149 s beside the Rust tests | yes |
| the debug, release, clippy and fuzz builds at once | 218 s for the slowest | yes |
| one build for every stage | not tried: the timing of the load tests means nothing with debug assertions | no |

The tests of known issues overload their cores on purpose, so they get 12 of the 32 to themselves. At 360 s they are now the longest stage.

**Wrong guess.** `cargo test --no-run` builds a package's binaries only if it has integration tests, so `kiroa-checker` was missing.

**Known issues.** A test may now raise only `KnownIssueError`, at the point where it observes its issue. Any other error fails the run. A deterministic case is strict; one that depends on a race or on timing may also pass.

The strict marks exposed two results that the blanket one had hidden.

- `kiroa chaos` at 80% of peak throughput did not end within 150 s in one of three runs. It looked like a hang in "checking the history", but the reference was executing all 600 generated blocks, 12 million signatures on 4 cores, although the run ends with its faults. It now stops at the highest height that a client saw.
- `test_partial_copy_over_an_earlier_copy_is_refused_without_a_move` passed in all three runs, although nothing fixed its issue. No format can refuse [such a copy](n-partial-copy-without-a-move.md), so a passing test of the cases with other evidence has replaced it.

The overload test could also exceed its 150 s without any fault. On a busy host, the whole `bench` command took 308 s of processor time
at `3e42cad` and 365 s at `b430d46`, on 2 cores, with no election or retry. That limit measured the machine, so only a hang now ends the run.

## Stages that share no cores

**Problem.** Two complete runs in a row failed, each in a test of real processes that had passed locally. [One cause](races-in-process-tests.md#a-host-that-started-during-a-copy) was a race. The search for others showed a risk in the schedule above: a node's job threads have a niceness of 10 to 19, and the simulator and storage tests beside them had 0. At nice 19 a thread gets 1.5% of a core that it shares with one such test.

| option | result | kept |
|---|---|---|
| retries of failed tests | not tried: they would hide the product's races too | no |
| longer timeouts in the tests' clusters | not tried: the tests would no longer run the defaults | no |
| nextest phases: tests that only compute, then the random scenarios alone, then 10 tests with real timers at a time | no test computes beside a node; a test with `threads-required = "num-test-threads"` is the barrier, so one command still runs all | yes |
| the Rust tests, the Python tests and the histories one after another | the same for the other stages | yes |

At `a8bf2e1b`, on 22 cores, the Rust tests took 514 s, the Python tests 158 s and the histories 48 s, and all passed. The gain is not measured, because the failure rate is too low to compare two schedules.

**Lints.** Ruff classified `kiroa.v1` as third-party in a checkout that had not generated it, so `ruff check --fix` there gave an order that CI refused. `known-first-party` now fixes the order.

## One timed test left CI

`test_fault_near_peak_throughput_delays_no_block_beyond_its_slot` runs `kiroa chaos` at 80% of a throughput that it has just measured. We
extended its list of expected endings three times, and a review found two more: the blocks can run out after the last fault, and a drained
backlog can trip the memory check. Its expected failure is not strict, so in CI it could only fail by chance. It now runs with `-m benchmark`.
[Another test](strict-tests.md) now checks roots and progress under its faults in CI.
