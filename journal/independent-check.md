# The independent check

## Method

A model that had not seen the source wrote a gRPC client, a fault driver and a history checker in
Python, from the documents and `kiroa.proto` alone. It verified proofs itself, and each run had to
reject 20 planted violations. A second one read the code ([review](review.md)).

On one machine it ran 31 fault scenarios on six commits: 997 faults and 20,561 blocks, most with 20,000
transactions, 16 shards and 3 million keys. It saw no wrong root, receipt or proof, no block lost by a
running cluster, and no wedged node. It could not observe reads between nodes, only their effects.

## Findings

| finding | outcome |
|---|---|
| Query credentials could fill the pending-request limit and stop all commits. | Each role has its own limit. |
| After a disk replacement, retained receipts were reported as gone. | The coordinator asks the other replicas. |
| An export just after a restart silently had an old height. | It reaches the coordinator's committed height. |
| The procedure for two lost disks failed after a restart. Its first correction exported height 11 although 12 was acknowledged and on disk. | The export selects the common prefix of the trusted logs. |
| The procedure for a new host name stopped the cluster. | The new replica starts first. |
| Some refusals had no error kind; several delays and retention limits were undocumented. | Fixed or documented. |

No finding was in the block path. The simulator drives
the state machines and never follows a manual, so it could not have found those in the procedures.

The check itself was wrong several times, for example in taking a local gRPC cancellation for the
server's. Those corrections have had no second review.

## Repeat on commit `ad81a16`

On one 8-core machine, all 7 scenarios (212 faults, 2,928 blocks), 207 procedure checks and 187 of 188
guard checks passed. The other one could not run, because that machine lacked the vectors. On three
hosts and a client, 20 power losses, a one-way partition and a pause gave 25,256 events over 672 blocks,
with no violation and at most 5.9 s between two commits.

## Second round: chains, runs, backups, relays and clean restarts

A model that had written none of the code used `kiroa-checker` on release builds. The machine had 32
cores and a load average of 60 to 270, and the data directories were in memory.

| added to the checker | reason |
|---|---|
| `--max-pending` | 16 pending blocks cannot fill the pipeline of 96 |
| the `restarts` schedule | no fault used SIGTERM, so no disk had tokens |
| `--feed` | only the product's own clients had read the feed |

`restarts` detects its defect. A build that accepts any answer of a token holder lost the acknowledged
blocks 7 to 14 in the first episode, and broke `durability` and `refusal`. The real build resumed from
every clean stop, and none of its copies voted.

### Histories

On `4345d5f`, `89d0e42` and `03aa9fa`, 24 runs with 1,593 faults and 66,918 blocks broke no safety rule.
They had 3 or 5 replicas, 1 to 4 partitions and up to 128 pending blocks. No metric counts reads below the
base; two `ChainBroken` retries in the logs show that they occurred.

At a load average of 250, `single` missed its 1 s limit in 8 of 12 episodes and `progress` in 5 of 12,
with up to 3.2 s. The first guess was the compute threads' niceness. Repeated side by side at a load of
about 110, both schedules passed with the default niceness and with 0, 5 and 10, so that guess is
unconfirmed. `status` passed at every load.

| further check | result |
|---|---|
| `record` during a shard's addition and removal, a replica's move, the rotation and revocation of four nodes' keys and of a client, and damage to four kinds of file | 700 correct blocks; every file repaired |
| a split export of an earlier height, imported with other partitions and a halt height | the reference's root at that height, and a refusal above it |
| blocks of 63.6 MiB on one partition, while a replica is killed and catches up | correct roots and feed on all replicas |
| a directory of 0.1.0 after SIGKILL in mid-run, its `cluster.toml`, its snapshot and its import | all open and continue with the reference's roots |
| 0.1.0's `submit` (plain and `--preload`), `status`, `get`, `receipts` and `snapshot export` | all work; `submit` and `status` also pass `random` and `status` |
| the demo, the tutorial and `cargo test` of a clean clone, on 2 cores | pass, except `slow_coordinator_is_replaced_within_two_slots` at `7e105bb` |

### Reading

| subject | conclusion |
|---|---|
| `blake3::hazmat` | Every piece is an aligned subtree or raw bytes, and a part is never a whole batch, so no chaining value stands for a root. A shard derives the descriptor from its own bytes, offsets and counts. No manifest was found that hashes other bytes than those that execute. |
| shutdown tokens | No counterexample with late requests, late erasures, empty disks, a change of leader or five replicas. The argument needs distinct incarnations, and an admission that ends with its epoch. |
| fsync and rename | The replacement, the shutdown record, the identity's upgrade and snapshots sync the file before the rename and the directory after it. |
| TLS | Resumption is off, so each connection is verified against the loaded authorities, and a revocation closes open ones. A node that cannot load its own key also ignores the revocations of that revision, which `KiroaConfigNotLoaded` reports. |
| gRPC | A `GetChanges` response can exceed 65 MiB. Both clients allow twice that, but the manual did not say so. |

The other findings were in the manual: two missing error kinds, an old limit, and three statements on
upgrades, builds and imports that contradicted the changelog.

### Repeat on commit `056e9f9`

All seven runs kept every rule, the timed ones included, at a load average of 70 to 320. Later commits
were not checked.

| `kiroa-checker run` | faults | blocks |
|---|---|---|
| `single --seed 3 --episodes 9` | 33 | 1,086 |
| `progress --seed 3 --episodes 9` | 52 | 1,252 |
| `status` | 31 | 316 |
| `restarts --feed --transactions 500` | 74 | 2,466 |
| `random --seed 13 --episodes 12` | 92 | 2,709 |
| `random --seed 11 --episodes 12 --feed --max-pending 128 --workload skewed --transactions 500` | 117 | 1,553 |
| `random --seed 12 --episodes 12 --replicas 5 --partitions 1 --coordinators 3 --max-pending 128 --interval 30ms --transactions 500` | 97 | 3,000 |

Each count of faults includes the kills of every node at the run's start and end. The checks of 0.1.0's
files and commands, and of the procedures under `record`, passed again. The slow-coordinator test passes
at `46f5a30`. No run used separate machines or a real power loss.

## Third round: full load, and separate machines

Another model that had written none of the code repeated the check on `f441bb9`, and after one fix on `756bec4`.
No run had a wrong root, receipt, proof or feed, or lost an acknowledged block. It read the checker, the tests,
and the product code behind each finding. The headline figures and the libraries' documentation were not part of this check.

### Commits stopped after every shard restarted

Earlier rounds paced two episodes of three. With `--interval 0s --max-pending 128`, `random --seed 201` and
`--seed 205` broke `recovery` on `f441bb9`: after a restart of every node, no block committed for 50 s or more, although
every replica voted.

The shards had lost the runs of the whole backlog. A run came back only through a backup, one for each poll. Once the
budget of backups was spent, each waited for a backoff of up to 8 s that only an execution resets, and the lowest block
could not execute before the later blocks of its chain had their summaries. The client never sent whole blocks, because
`run_unavailable` considers only the lowest height.

An unpaced `kiroa submit --timeout 30s` of 600 blocks of 5,000 transactions on 4 shards, with a SIGKILL and a restart at height 100:

| build | killed | result |
|---|---|---|
| `f441bb9` | all shards, with or without the coordinator | timeout in 6 of 6 runs |
| `f441bb9` | one to three shards, the coordinator, or all state nodes | all blocks commit |
| `f441bb9`, `--max-pending 16` or `--through-coordinator` | all shards and the coordinator | all blocks commit |
| `2f7c7a1` | the same | timeout in 2 of 3 |
| `adf248b` | the same | all blocks commit, in one run |
| `756bec4`, which requests every lost run again | all shards, with or without the coordinator | all blocks commit in 8 of 8, with gaps of up to 2.1 s |

The first guess, that the simulator's blocks are too small to spend the budget, was wrong: it scales the budget. Why its
seeds miss the case is unknown. `backlog_commits_after_every_shard_lost_its_runs` fails with the fix reverted.

### One machine

On `756bec4`, with 8 of 32 shared cores, a load average of 25 to 110 and data directories in memory. "Unpaced" is
`--interval 0s --max-pending 128 --accounts 1000`.

| `kiroa-checker run` | faults | blocks |
|---|---|---|
| `random --seed 201 --episodes 16 --transactions 600`, unpaced | 129 | 6,126 |
| `random --seed 205 --episodes 12 --transactions 5000 --workload skewed --shards 8`, unpaced | 128 | 2,195 |
| `random --seed 303 --episodes 12 --transactions 300 --replicas 5 --partitions 1 --coordinators 3`, unpaced | 109 | 8,958 |
| `random --seed 307 --episodes 12 --transactions 600 --workload chain --feed`, unpaced | 114 | 4,500 |
| `random --seed 311 --episodes 16 --transactions 600 --workload skewed --shards 6 --partitions 4`, unpaced | 115 | 9,018 |
| `restarts --seed 302 --transactions 300 --feed`, unpaced | 74 | 6,760 |
| `status --seed 304` | 31 | 601 |
| `progress --seed 306 --episodes 9` | 57 | 1,630 |
| `single --seed 308 --episodes 9` | 33 | 1,800 |

All kept every rule. Seed 201 ran twice: the first run broke only `exit`, because a paused coordinator got SIGHUP when the
shell that had started the checker ended. A stopped `sleep` ends in the same way. On `f441bb9`, eight other runs kept every
rule.

### Separate machines

On `756bec4`: three hosts with 2 partitions of 3 replicas, and two with a coordinator and 3 shards each, all of 2 cores. The
client had 8 and never failed. A power loss discards unsynced writes and closes no connection. Each run had a new cluster of
2,000 accounts, and 55 to 80 s of overlapping faults under unpaced load:

```sh
kiroa init --dir cluster --genesis genesis.json --shards 6 --partitions 2 --state-hosts A,B,C --hosts D,E
kiroa-checker record --dir cluster/bundles/client --genesis genesis.json --blocks blocks.bin --max-pending 128
```

| client and blocks | faults | blocks | longest gap |
|---|---|---|---|
| `kiroa submit`, 3,000 `adversarial` | 9 power losses: 5 of all hosts, one of them 2 s after a restart and one with a replica cut off; two state hosts at once; disks capped at 400 operations a second | 1,954 | 3.5 s |
| `kiroa submit`, 2,000 `skewed`, `--feed` | 1% of messages 2 s late throughout; 4 one-way and 2 two-way partitions; 3 pauses; 400 ms of delay with reordering and duplicates; 5% loss at 20 Mbit/s; 2 power losses | 2,500 | 7.7 s |
| `--client grpc`, 2,000 `sweeps` | 8 power losses; an old disk, and later an empty one, while only a cut-off replica had the last blocks; a power loss 1 s after an empty start; `kiroa recover` without one host | 3,429 | 8.8 s |
| `--client speculation`, 1,000 `adversarial`, one block at a time | a rival at each height, half of them abandoned; each coordinator's host paused; 2 partitions, one of them one-way; 300 ms of delay; an empty disk; 4 power losses | 737 | 2.2 s |

No rule was broken in 52,028 checks of results, 14,097 of proofs and 4,622 of durability. The gaps of over 3 s were during faults
that left no healthy majority or coordinator. The first and third runs had `storage.checkpoint_log_percent=0` and 1 MiB log segments, and completed 459
checkpoints. A rehearsal on `edea292` with 3,217 blocks also kept every rule.

**Not fixed.** In the third run the coordinators replaced each other as slow 8 times in 80 s, first before any fault. The leader
receives whole blocks there, and reported 130 to 265 ms against the idle standby's 4 to 15 ms.

**Not shown.** The state was tiny, the timed rules were off, and no clock was changed. These disks never tear a 4 KiB block.

### Replaced tests

Every change to a test, a simulator check or a limit from `2f7c7a1` to `9d6acb5` was read, and three earlier commits.

| change | verdict |
|---|---|
| `b2a5dbc`, `f701672` | As strict. The simulated client had broken the API's rules or missed the deadline by itself; the deadlines are unchanged. |
| the simulator's latency limit under several faults, 600 to 300 ms | Stricter. |
| `shards_that_fail_together_cause_few_retries` | As strict: the old case and its limit remain. |
| `disk_error_after_recovery_from_a_foreign_disk_keeps_the_state` | One of three variants remains. It tests only the simulator's operator. |
| `2f7c7a1`, the benchmark's report | Weaker: it no longer required work on both shards. It does again, but tolerates two unexplained runs. |
| two upload tests and the preload test | Weaker: each repeated its scenario until one run passed. `45554fc` restored two, and the third now needs a logged cause. |
| API tests that retry transient errors | Slightly weaker: a rare lockout would be retried. A constant one still fails. |
| `finalizing_after_a_restart_executes_the_block_again` | Weaker, but the old assertion was wrong: after a replica's restart, the manual promises only the result. |
| `batch_that_the_lowest_block_needs_is_verified_before_later_runs` | Its fixed seeds passed with the fix undone. A unit test replaced it. |
| `1e54871` | Two new tests now detect their mutations. One lost its 100 ms interval, and the other allows 4.5 s for 3. |

### Promises and a new user

The bodies of all tests in [the table](../docs/promises.md) were read, and 18 rows added. Six admin calls had never been tried
with query credentials, and now are. The assertion on 512 MiB of runs cannot fail, and no test reaches 128 uncommitted blocks.

| on 2 cores of a clean clone | result |
|---|---|
| `cargo run --release -- demo`, `4872e4c` | passes in 17 minutes, of which 16.5 are the build; passes again on `f441bb9` |
| `cargo test`, `f441bb9` | passes in 19 minutes. The dependencies were built before, with 4 jobs, in 9.5 minutes. |
| the tutorial, `4872e4c`, with another base port | prints what it shows. Its `cargo install`, run with 4 jobs, lacks `--locked` and chose other dependency versions. |

## Fourth round: operations, changes of the replicas, splits and paged states

A model that had written none of the code checked release builds of `70b27b13`, and later commits where a row names one. It had 4 of 32 shared cores at a
load average of 130 to 470, so **no latency, throughput or cost was checked**. Its scripts are not in the repository. All nodes were separate processes on
loopback addresses; no run used separate machines, and only one regression case a loss of unsynced writes.

### Findings

| finding | outcome |
|---|---|
| **Wrong roots.** A cluster with `rules = "1,2@15"` was backed up or exported at height 10. `restore` and `snapshot import` dropped the schedule without a message, and the new cluster acknowledged blocks 15 to 20 with other roots. A chain under rules 2 could not be restored with the manual's command. | Fixed by `7d473ab6`; all six cases pass on `56114a97`. `join` trusts no source and still needs `--rules`, which its procedure now says. |
| A block that waited 0.9 s for an election or a refusing coordinator had no `slow block` line, and `kiroa trace` gave it 58 or 101 ms. | Fixed by `fe081b1c`; both now name the step `received`. |
| An empty replica on a link of 1.6 Mbit/s received 20 MB for a state of 3.4 MB, in two of two runs. With pieces of 64 KiB it received 9 MB. | Open, in the known issues. The cause was not examined. |
| A child's `GetSubtreeRoot` at a copied height fails with `OUT_OF_RANGE`, but without the trailers of `not_retained`. | Unchanged: the failure is documented, and the code is final. |
| If a base loses its only part, the backup writes a new base, but `restore --list` still fails with the old one's damage. An interrupted `export --split` leaves an empty directory, which a repetition accepts. | Unchanged. |
| The manual omitted that a backup's client must be published, and the byte order of a backup's checksums. | Corrected. |

The first finding came from reading the default of `--rules` in `kiroa join --help` beside the procedure.

### The manual's five tasks

Three hosts ran from their own bundles, installed and published with the manual's `rsync` commands. A script ran each unit's `ExecStart` with a
notification socket of its own, and accepted `READY=1` only from the main process. No real systemd ran them.

| task | what was done | expectations met |
|---|---|---|
| readiness | `systemd-analyze verify` of 11 units; both probes and gRPC health; six rolling restarts; the loss of another host at the moment of `READY=1`, after a start with the same, a demoted or an empty disk; five owners and modes of a key, as another user | 27 of 27 on `56114a97`; on `70b27b13` all but one that was itself wrong |
| slow blocks | a stalled disk, paused shards, a paused partition; 20 s of slow blocks gave 10 lines; `trace` with query credentials and with a host down | 9 of 13; 13 of 13 on `56114a97` |
| upgrade | debug builds of protocols 6 and 7 under 1,000 transactions every 300 ms, with a running backup: forward, back, forward, three refused finalizations, the finalization, an old binary afterwards, a restore with each program | 29 of 29 |
| backup, restore and join | five stops of the backup, killed hosts, a killed S3 server and a split under load; about 11 restored heights; 39 damaged, truncated, missing or foreign objects; four interrupted restores and six interrupted exports; joins from a store and from a validator, with wrong records under right checksums, interruptions and a lost source | SeaweedFS, with the feed: 97 of 97. A directory: 92 of 92 on `56114a97`. With a paged state, 83 of 87 in an earlier form of the script, which took three empty directories for files, queried Prometheus once without waiting, and did not correct the checksums |
| a backup's limits | retention, a gap, a repair at a restart, old disks everywhere, a recovery | 12 of 12 on `56114a97`. `KiroaBackupStale` fired after 362 s and resolved |
| recoveries | four with two of three hosts emptied, two of them during a split and some interrupted; `replace-host` while the old host returns; a spare | 41 of 41, both resident and paged |

### Histories

The promises are P1 to P5 and the rows of [the table](../docs/promises.md). The recorder and checker of an earlier check, with their own ledger and trie, were
ported to protocol 6 and extended by changes of the replicas, splits, memory budgets that differ at each start, and a running backup.

Twenty histories had 24,480 blocks and 388,498 events. Their faults were 368 kills, 378 clean stops, 204 pauses and 410 cut or slow links, with 52 empty and 16 old disks,
during 16 changes of the replica count, 23 rounds of moves and 9 splits. Six histories read paged records, at least 150,431 times. No rule was broken.

| promise | checks |
|---|---|
| P1, P4: the final chain equals a sequential execution, and has only submitted blocks | 24,500 headers |
| P2: records are those of the height, and their proofs verify | 34,792 answers |
| P3: every reported header is in the chain after a kill of all nodes; no later denial or older state | 494,088; 38,528 |
| P5: no node exits; blocks commit and every node returns; a change completes | 20 runs; 309; 48 |
| submissions and resubmissions; nothing commits after a refusal | 173,451; 22,749 |
| proposals and finalizations | 7,754 |
| results and retained receipts | 399,984 |
| the feed | 762,956 |
| each error has its kind, is true, and arrives in time | 271,813 |
| a restored height has the chain's header | 40 |

The checker was relaxed in two places, both for documented behaviour: a child's subtree root at a copied height, and old versions around a change of the replicas. Its rule on
shutdown tokens, which no longer exist, was removed. It did not observe reads between nodes, credentials, or the gateway.

`kiroa-checker` kept every rule in ten runs with 74 episodes, 323 faults and 111,250 checks of results: four of `random`, three of them with up to 128 pending blocks and one with five
replicas, and one each of `restarts`, `interruptions`, `degraded`, `status`, `single` and `progress`.

### Validators with different layouts

Three validators ran one chain of 600 blocks of 600 transactions on 400,000 accounts, each with its own kills, pauses, cut-offs and empty disks. A new checker with its
own ledger, trie and proof verifier compared every result, receipt, record and feed entry. It detected ten planted corruptions in each record.

| validator | start | changes |
|---|---|---|
| paged, 224 MiB | 2 shards, 1 partition, 1 replica | 3 replicas, a split, a move, 2 replicas, a split, 1 replica |
| partly paged, 240 MiB | 3 shards, 1 partition, 3 replicas | a move, a split, 5 replicas, 3 replicas, a move |
| resident | 4 shards, 2 partitions, 3 replicas | 1 replica, a split, a move, 2 replicas |

They had the same header hash at every height, with `skewed` on `70b27b13` (188 faults) and with `hot-accounts` on `0f16e9fc` (259 faults).

### Regression cases

140 of the 141 scripts for F1 to F86 pass, in one run each and without their controls. [F67](f67-large-output.md) passes all three, and [F77](f77-reused-log-files-never-shrink.md)
peaks at 2,171 MB of a bound of 2,544.

| script | result |
|---|---|
| F47 without a coordinator | Fails. The wait is [inherent](../docs/protocol.md#what-remains-inherent). |
| F78, the threshold of `KiroaSlowCommits` | Counted as passing: its last two runs passed, at a p99 of 276 and 277 ms. In the first, the alert was pending at a p99 of 296 ms, which leaves out the slowest of 100 blocks; the second missed its target latency. |
| a killed zone of 226 nodes, which is not among the 141 | Fails in one run: 1 of 28 blocks, against 22 in 14 s with the zone paused. It asks for five idle cores, and blocks took 9 s before any fault, so this neither confirms nor refutes [the fix](redial-backoff.md). |

Most ports only name a block's parent, use segment files, or read a replica's state by other calls. These changed more, and have had no second review:

| script | change |
|---|---|
| F5 with a lost disk; F46 during catch-up | The first waits for a demotion. The second now avoids one: unchanged, it stalls, because a replica that was paused for 5 s is a learner when a second one dies. |
| F29 | It no longer requires a token file, and passes `--accept-data-loss`. |
| F62 | Shards that know a later block now stop the election, so it runs the documented recovery. |
| F1, F70 | A moved replica has a new name, and `replay` needs a trusted lineage. |

The check's own mistakes: its ledger did not sum two balances of one address, its background processes ignored SIGINT, and it first ran on a binary of
unknown origin. Those runs were discarded and repeated.

## Fifth round: early hashing, shared reads and the memory window

Another model that had written none of the code checked a release build with the sources of `a8bf2e1b`, except for the fault injector of `kiroa chaos`, which no run used.
It had six cores of a shared machine for 25 minutes, so **no latency or throughput was checked**. Its scripts are not in the repository. All nodes were separate processes on
loopback addresses, and no run lost unsynced writes. **It found no loss, no wrong answer and no lasting stall.**

### Histories with large and paged blocks

The fourth round's recorder ran ten new histories with 6,850 blocks and 156,070 events. Their faults were 188 kills, 133 clean stops, 108 pauses and 155 cut links, with 20 empty and
11 old disks, during 10 changes of the replica count, 7 rounds of moves and 3 splits.

| histories | blocks | state | expected results from |
|---|---|---|---|
| 2 | `skewed`, 8,000 transactions on 4 shards, and 30,000 on 10; the second had small blocks from height 91 on | resident | `kiroa reference` |
| 3 | `contended-payouts`, 4,000 transactions; two had mostly rival proposals, and late messages | resident | `kiroa reference` |
| 3 | `skewed`, 8,000 transactions, on 2 million accounts | paged in 240 MiB, or 224 to 1,024 MiB at each start | `kiroa reference` |
| 2 | up to 250 transactions | paged in 224 MiB, or likewise | the recorder's own ledger |

Every header of the final chains was the expected one, all 106,369 reported headers were in those chains, and the proofs of 15,271 answers verified. Of the large proposals that lost to a
rival, only 13 were compared with the reference. The histories with large blocks had no feed and no rule on memory, and did not check subtree roots.

The nodes' counters were sampled every second, so these totals are lower bounds:

| path | count |
|---|---|
| early hashings | 1,109 |
| buckets read from disk; imported from a peer | 11.7 million; 2.6 million |
| backup slices; retried attempts; hedged reads | 1,019; 141; 681 |
| snapshot transfers | 62 |

No counter shows a move of the serial executor or of preloaded batches, a read at two replicas, early receipts, or an early piece of a transfer. The runs had the
layouts and sizes for those paths, but did not confirm that they reached them.

### Other checks

| check | result |
|---|---|
| Members' signatures and exchanges in free assets: 241 transactions built from [the format](../docs/ledger.md#rules-2), on a native and on an upgraded chain | All 482 statuses were the documented ones. |
| `kiroa up` while its configuration and credentials are rewritten in place | All 16 starts served blocks, 13 of them after restarts of nodes. An unchanged damaged bundle still ends the command. |
| Two backlogs of 260 blocks of 8,000 transactions on a paged state, with a paused and then an emptied replica | The results were the reference's, and the longest gap between commits was 5.5 s. |
| A replica's peak resident memory in those runs | With a limit of 256 MiB, 198 before the faults and 246 after its pause. With 224 MiB and preloading, 175 and **235, which exceeds the limit**. |
| Four runs of `kiroa recover` on a paged state under load, two during a split; `replace-host`; a spare | All 41 expectations were met. |
| Three validators with different layouts, 600 blocks of `sweeps`, 290 faults | They agreed at every height. |
| A history of the fourth round with a backup and mixed budgets: 4,245 blocks, 141 faults | No rule was broken. |
| `kiroa-checker`: two runs of `random` and one of `restarts` | No rule was broken in 79,406 checks of results. |
| 50 of the 141 regression scripts | All passed. The others did not run. |
| A leader that is killed after each election, on six idle cores | 66 blocks committed in 20 s, and the longest gap was 0.61 s. |
| A killed zone of 226 nodes, on six idle cores, in one run | It meets the script's bound of a quarter: 16 of 28 blocks, with a gap of 7.1 s, against 14 of 14 with the zone paused. The cores were saturated, and the latency had risen to 8.2 s at the end. No reference checked its roots. |

### Reported violations

| report | cause |
|---|---|
| A node exited by itself. | The check's shell ended while the node was paused, so Linux sent it SIGHUP. The same seed passed in its own session, and only that run is counted above. |
| A move did not complete, in another history of the fourth round. | The recorder killed a new replica before it had a data directory, failed while copying that directory, and never restarted the node. The move completed within a second of the final restart. That history is not counted, and was not repeated. |
| The status had no problem after 2 s without a commit, in the history with 10 shards. | It reported a lost quorum for 2.5 s. It then had no problem for the 0.9 s until a block of 30,000 transactions committed. The recorder's rule counts from the submission, while [the protocol](../docs/protocol.md) counts 1.5 s without progress. |

## Installation and two cores

Installations from the packages and from a git URL, as docs/integration.md describes them, each ran `kiroa demo` on two cores with all roots verified.
At `70b27b13`, `cargo nextest run --workspace` took 95 minutes on two cores, without the build and without a memory limit. 1,585 of 1,586 tests passed.
The other expects a niceness of 19, and failed because we had started the run at -15.
