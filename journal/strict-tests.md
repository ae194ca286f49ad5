# Tests that had become weaker

A model that wrote none of the changes compared each test with its earlier form.

## Timed tests

| test | now | what is still missing |
|---|---|---|
| faults near peak load | `test_faults_at_peak_throughput_change_no_root_and_stop_no_block` has the same layout, block size and nine faults. Four blocks are always pending, so no interval is derived from a measurement, and each fault lasts eight blocks instead of a time. Every root is compared, and the test has one accepted ending. | The queries and the memory check of `kiroa chaos`. They and the latency limit run with `-m benchmark`. |
| elections under unpaced whole blocks | It was an expected failure that could not fail. The simulator's `unpaced_whole_blocks_cause_no_election` is in CI, and the process test is back as a benchmark with a bound of 6 elections. | With all 14 nodes and the client on 2 cores of a loaded machine, 3 of 4 runs had an election, so its known issue is back too. In the inspected run, the leader reported 241 ms and its standby 9 ms. It was not run on idle cores. |
| 16 interleaved streams | With a `request_timeout` of 10 minutes the defect is a deadlock, so CI detects it as before. The limit of 5 s failed on slow hosts, and is now the benchmark `test_waiting_streams_commit_within_the_default_request_timeout`. | CI does not bound that time. |

## The failure detector

`7034182d` changed three limits.

| earlier limit | now |
|---|---|
| A standby on a busy host, with a latency of 40 ms, keeps a leader of 400 ms. | Restored. The test takes the margin from the load estimator instead of a constant, and passes. |
| After 2 s without lag, the wait before a takeover is below 600 ms. This expected failure was deleted. | It still fails, with 750 ms. The test and its known issue are back, with that bound. |
| One late probe in 20 prevents a shard's return, unless the control has late probes too. | Not restored: [the design](failure-detector.md#design) returns a shard after three prompt probes, and would not suspect a healthy one for that pattern. A new test fixes the boundary: one late probe in three prevents a return for 13 s, and one in four does not. |

## Pinned seeds

Eleven seeds of four bugs replayed other scenarios after every change of the random draws. `rare_cases.rs` scripts each case, and runs seeds until enough have reached it, by a counter or a
log statement. It fails if 1,000 seeds do not suffice. Each has a planted defect in the group `rare`.

| case | seeds that reach it | with the defect |
|---|---|---|
| a replaced block lacks a batch after the load stops | about 1 in 30 | The cluster does not recover within 30 s. |
| the first host lacks its run, and the backup hangs | about 4 in 10 | No first host gets its run. Blocks still commit, since [a hung job no longer seems to advance](n-hung-job-seems-to-advance.md), but with 20 retries in 8 seeds instead of 9. |
| a deferred request | all | An answer comes after twice the timeout. |
| frequent resubmissions | about 8 in 10 | One seed in five commits nothing for 2 s. |

Wrong guesses: a paused replica defers no request, because its link is found broken within 90 ms; its heartbeats must be slow. A stall above the client's tip shows only after 1.5 s, so something else
must delay the recovery, here a suspected shard.

## Ports of regression scripts

These verdicts come from reading the ports and their descriptions.

| script | verdict |
|---|---|
| F37 | As strict. Without `max_held_log_bytes=0` no height expires, and the script reports that as a failed set-up instead of passing. |
| F56 | As strict. The undelayed `probe` file only lets uncommitted blocks accumulate, and a run without any is a failed set-up. It passes on one further commit, though, so the three unit tests carry the bounds. |
| F62 | Weaker. Its `recover` restarts the shards, so none keeps a later epoch, which was the bug. The process test had the same gap. `running_shard_follows_a_restored_cluster_that_lost_only_epochs` needs no recovery. |

## Changes of the simulator

| change | verdict |
|---|---|
| `55783057` raised the progress timeout of the backlog of resubmitted runs from 15 to 30 s. | Looser. The limit was raised because 3 of 72 seeds failed, and only 2 of 12 seeds exceed 30 s without the fix. That 30 s is the limit of the random seeds justifies it as a bound, but not alone: at most 2 of the 12 seeds may now exceed 15 s. |
| A disk job waits only for the previous disk job, and no longer for an idle disk. | Right. A node has separate pools for disk jobs and queries, so queries cannot keep a disk job from starting. The reads still queue behind all earlier ones, and a node runs several disk jobs at once, so the model remains the harsher one. The test is no longer an expected failure, and more seeds have queries. |

## Tests that the fixes changed

| test | verdict |
|---|---|
| the simulator's check of `RulesUnavailable` | `99dfa86d` requires an outdated shard. |
| the simulator's check of shared epoch numbers | Right. It excuses only an epoch that was elected after the seal, and the rule has its own test. |
| the two tests of a sole voter during an increase | Right. They required [the election that lost blocks](k-old-disk-during-an-increase.md). |
| the tests that pass `--rules 1` | Right. Without a trusted schedule the commands must refuse, and `backup/schedule.rs` tests the selection. |
| the repair from an older copy | It also runs for one segment. |
| the restart after a repair of deleted segments | A test of the storage has retained blocks, and ends the repair after each step of the pass. |
| `send_query` | Only the lookup that finds damage may cause a status. |
| an output above the limit | A test has one above the pool's capacity. |
| the bounds of opened keys and fetched records | Both tests also reach `MAX_PENDING_BYTES` or `MAX_QUEUED_BYTES`. |
| the S3 server | One command loads the system's certificates. |

## Changes up to `76f4faac`

The reader compared the changes to existing tests since `a7aaac6a`. Of the 48 or so scripts that ordinary tests replaced, it compared only the two below. Changes that are not listed were as strict.

| test | verdict |
|---|---|
| `backup_replays_the_log_between_two_bases_only_once` | It could not fail, because a replay no longer creates `damaged/`. It now requires that no height is excluded. |
| the other backup tests without `damaged/` | Right: they check the listed heights and bases instead. `starting_backup_replaces_a_base_without_its_root` now also requires that the failed base stays. |
| a child's `not_retained` in `check_history.py` | Looser: it excused every old height. It now excuses only those up to the end of the child's split. |
| K24 | Narrower than its script. It now also runs while the coordinator and the intact partition keep running, and passes. The shard must restart, or it would complete the survivor. |
| `test_closed_connection_is_not_reported_as_a_lost_leader` | `bfc8cd1e` dropped the result of the stream after the closed connections. Restored. |
| the result stream under `-m benchmark` | CI did not cover the read-ahead of `StreamResults`. A new test requires concurrent requests, without a time limit. |
| `restored_devnet_stores_no_genesis_that_it_cannot_check` | As strict. It requires that nothing is stored, and that the chain's own genesis starts with its blocks. |
| the relay test with 2 late seeds of 50 | Stricter. It counts any violation as late, but the expected failure beside it runs the same seeds and permits only a delay of up to 1.5 s. |
| `large_block_exceeds_memory_limit` | Stricter than its expected failure, which had no upper bound. The manual's bound is 1,082 MiB and the peak was 505, so it misses a smaller regression. |
| the simulator's foreign disk after a start with an outdated `cluster.toml` | Right. It needs an empty disk and the replaced history. |

## Changes up to `1f5e66e6`

The reader compared every test, script and simulator file with removed lines since `76f4faac`, and ran nothing. Those that are not listed were as strict or stricter.

| test | verdict |
|---|---|
| the simulator's check of a recovered header | Looser, and right. It excuses only commits of children after an installation whose plan had `AbsentChild`. A scripted case replaces the pinned seed. |
| the simulator's check of `RulesUnavailable` | Looser, and right. It excuses only the same refusal on the same stream of one process, and a test has both sides. |
| the simulated operator's rollback | Right. The check of the recovered header still follows it. |
| `lowest_block_commits_although_every_relay_is_as_slow_as_the_links_of_the_shards` | It keeps the bound of 90 s, and now fails without its fix. It no longer counts the seeds above 30 s: 12 of 80 would pass, and one has that delay. |
| `older_leader_stops_commits_without_one_replica.py` | Its fixed case is now its control, which CI does not run. Only a simulator test and a unit test guard the handover there. |
| `check_damaged_files` of the index | Stricter, with more variants and a second start. Its tables now come from a compaction, so none is a freshly flushed one. |
| four mutations | As strict or stricter, since one has a single edit now. Their scenarios in the simulator no longer catch them. |
| [F59 and F64](regression-scripts.md#f59-and-f64) | As strict only if `--log` runs too. The default form accepts a repair, and no build was seen to fail it. |
| F114 and F157 | As strict. Only the mock changed, and `71430b70` fails both. |
| [F46](f46-election-livelock.md#the-script-of-the-catch-up) | The same verdict and timeout, with two more checks of the set-up. It found the bug in only 2 of 3 runs. |

## Planted defects

Seven of the 146 no longer applied, and were ported. A serial job whose result reaches a later chain is new. That one, the defects of the rules schedule, the stored divergence, the files beside
unverified peers and the export's quorum, and six of the ported ones fail their named tests. They were applied by hand, in two builds. The ported `blocks commit during the pause` and the others were not run.
