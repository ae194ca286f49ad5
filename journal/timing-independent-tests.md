# Tests that do not depend on timing

## Problem

CI failed once in `large_blocks_and_proposals_are_forwarded_unless_committed_p1`, with 3 forwarded
slices instead of 4. The test alone passed 40 of 40 runs on 4 cores. Three copies of the whole API
suite on those cores, with 16 test threads each, reproduced the same failure in 2 of 12 runs; 10 of the
12 had some failure. All runs here used debug builds on a 32-core machine with other load: its load
average was between 100 and 500, so durations only steer.

## Causes

| cause | evidence | in |
|---|---|---|
| A suspected shard leaves the placement, and a block is cut into one slice for each remaining shard. | In the instrumented test, the placement went from revision 4 to 12 during the call that forwarded one slice. | forwarding, the work of each shard |
| A preloaded batch cannot move, so its block is sent whole when its shard is late. | 3 of 4 runs; the coordinator logged the retry. | the preload test |
| A raw gRPC call gets a retryable error, or misses a connect, keepalive or 2 s call timeout. | 7 tests | the API suite |
| Two clusters drew the same of 65,000 random loopback addresses, with a fixed port. | one `AddrInUse` | the API suite; `lifecycle` had the same scheme |
| A cluster counted as healthy before all nodes listened: the status omits a standby, and a new leader lists a shard as usable until a connection fails. | one refused connection in Python; one failed preload, whose log shows that window | both fixtures |
| `kiroa status --wait` made a second call after its wait, and failed if readiness was lost in between. | found by reading | the product; it now waits again |
| Threads at nice 19 starve. | see below | two chaos tests, one query; not fixed |

The checker's `short` schedule applies neither timed rule, only the 60 s recovery limit, and is unchanged.

## Options

- Waiting for two usable shards before the test was the earlier fix. It failed because a suspicion can
  begin later.
- One slice for each block (`min_slice_transactions`) is deterministic, but no longer tests a slice that
  is forwarded while its block arrives.
- Repeating a scenario until the expected outcome occurs was my first version. A check of that change
  showed that it would pass a defect that only makes the outcome rare.
- Chosen: assert correctness in every attempt, and repeat only with evidence of a late shard. The
  counters of suspicions and retries were not enough evidence: 2 of 21 runs failed, because a slow
  path probe removes a shard without raising either. The preload test reads the coordinator's log.

My first retry rule covered only the API's retryable errors. Four copies of the suite then failed 10
of 20 runs on broken connections, which now count as transient too.

## Replaced assertions

| test | before | now |
|---|---|---|
| forwarding of a block and of a proposal | the counter is 2, 2, then 4 | Each adds exactly 2. Another count fails unless the placement changed during the call, and is then repeated at the next height. A committed block adds 0. The state is checked for all heights. |
| forwarding of rejected blocks | at least 3 slices in total | at least one for each of the three requests; the two rejected ones are repeated until then |
| API calls | one call, with `request_timeout=120s` | the default timeout, and retries of transient errors; `busy` is never retried |
| idle connections without credentials | new clients are served within 2 s | the same in some round; each round opens 2,100 new sockets, so waiting for their timeout cannot pass |
| busy query connections | the ready gauge is 1 at once | every scrape is served, and the gauge becomes 1 |
| abandoned queries | all 32 later queries succeed | The same; the scenario is repeated if a refusal arrives after the 1 s wait for it. This test alone keeps a long request timeout, because the default would release leaked permits. |
| `bench` | only the sum of the shards' keys | also both shards in one run, with and without the cache, as originally; the third miss without a counted suspicion fails |
| preloaded block | by reference; whole after a loss, at height 2 | by reference, or repeated on a new cluster if the coordinator logged a suspicion, a slow path or a retry; always whole after a loss, at height 1 |
| finalization after a restart | every transaction executes again | only after the coordinator's restart; the results are checked after every restart |
| example runtime | every shard has verified after 8 blocks | after 8 or more blocks, all compared with the reference |
| credentials, versions | one `kiroa status` | `--wait`, or polling, where success is expected |

## Niceness

`kiroa chaos --faults replica-wipe,replica-old-disk` with 30 transactions every 100 ms, on 2 cores with
2 busy loops at nice 0 and the machine's other load; two runs each:

| `critical_nice`, `bulk_nice`, `background_nice` | result |
|---|---|
| 10, 15, 19 | no rejoin within 60 s; no end within 150 s |
| 10, 15, 10 | 106 s, 67 s |
| 10, 10, 10 | 31 s, 52 s |
| 0, 0, 0 | 15 s, 16 s |

Catch-up and queries are background jobs. With 32 test threads on 4 cores at a load of 260 to 430, a
wiped replica stayed 200 to 400 blocks behind in two chaos tests, and one `kiroa get` missed its 10 s
timeout. The tests are right to fail there and are unchanged. The defaults stay too: niceness only
matters within a control group, and each systemd unit has its own. Two chaos tests and one query test
can therefore still fail if busy programs share the tests' control group.

## Tally

Passing runs of whole suites. "After" counts the runs since the last fix of that suite's failures.

| suite | test threads, cores | before | after |
|---|---|---|---|
| node API | 16, 2 (or four copies on 4) | 2 of 12 | 26 of 26 |
| end to end | 16, 6 | 1 of 4 (16 or 32 threads) | 11 of 11 |
| end to end | 2, 2 | | 2 of 2; 269 s and 230 s |
| end to end | 32, 4 | | 0 of 2, from niceness |
| lifecycle | up to 7, 2 | | 14 of 14 |
| transport, unchanged | 16 or 32, 2 | | 25 of 25 |
| checker `short`, unchanged | 2 cores | | 18 of 18; 30 to 77 s |
| Python | 1, 2 | 2 of 3 | 5 of 5 |
| example runtime | 2, 2 | | 15 of 15 |
| consensus demo and unit tests, unchanged | 2, 2 | | 4 of 4 and 20 of 20 |
| trie races, unchanged | 2, 2 | | 30 of 30 |

After these runs, 4 more of the API suite and 2 of the end-to-end suite had one failing run each. Two API
tests still lacked a retry after a keepalive timeout. In `finalizing_after_a_restart_...`, the log shows
backup slices and no new attempt after a replica's restart; I infer that the shards' retained outputs
supplied the rest. The tally predates those three fixes.

One `taskset -c 30,31 cargo test --no-fail-fast` took 29 minutes, 20 of them in the simulator's suite.
731 tests passed. One failed because `docs/promises.md` had the preload test's old name. Seven crates'
doctest steps did not compile, because I rebased the sources during the run.

## A second search

CI then failed 2 of 1,398 tests that had passed several times. The process tests were run about 3,500 more times, in random order: 10 to 18 at once on 32 overloaded cores, and 3 or 4 at once on 2 cores. Each failure had its own cause.

| failure | cause | change |
|---|---|---|
| A node behind NAT never answered. | It listens on the wildcard address. `kiroa-checker`, in another CI stage, had that port on another loopback address, without a reservation. | The checker's ports are outside the reserved ranges, and a reservation probes the wildcard. |
| A node died of `SIGPIPE` after a recovery. | `Command::exec` restores that signal's default action while other threads still write to sockets. | The product calls `execv`. |
| `DirectoryNotEmpty` | A dropped in-process node still had a running job. | The test waits for the directory's lock. |
| `kiroa recover` named another witness. | A slow standby stored a late height as its first commit. | The setup waits for that record. |
| `kiroa recover` gave up on a load. | The host stalled for over 10 s. | The setup waits for the load. |
| A log was never truncated, in 10 of 70 runs. | The test polled with exports, and a successful export holds the log. | It polls without a hold. |
| `kiroa chaos` exceeded 150 s. | Its schedule alone was longer on a slow host. | The test relies on the command's own limit for a stall. |

My first guesses for the NAT test were a lost wakeup in the transport and a signal to a reused process id. Several hundred runs of that test alone never failed, because the cause was in another stage. Its port, 14005, in the one log that CI printed gave it away. So run the stages together when a failure does not repeat, and never discard a node's standard error.
