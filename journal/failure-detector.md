# One failure detector

## Problem

Seven mechanisms judged a shard: its reachability, its lag in blocks, its queue under a backlog, a computing probe with a
control, a path probe, the blame of a poll, and a backup that overtook it. Five predicates described the load. Each had
been added for one failure, and together they caused others:

| symptom | cause |
|---|---|
| A takeover under lag took 8 s or more. | The wait was eight times a margin that was four times the lag. |
| A crash-looping leader was never replaced. | Each of its epochs restarted the standby's wait. |
| A serial slice stayed on two hung shards for 30 s. | No probe ran a critical job, so each hung shard returned while the other was blamed. |
| One shard with hung jobs made 192 of 534 blocks late, by up to 4.4 s. | The same. A computing host was also not blamed, and the wait for each backup raised the usual block time, which postponed the next backup. |
| A slow shard kept its work beside a paused one. | One lag of the leader counted as overload, which stopped the probes. |
| A silent voter was not demoted within 5 s under lag. | Its status stayed recent for 5 s, and the margin was added to a silence that is already relative to the majority's. |
| Healthy runs had 17 to 31 suspicions. | Probably the fixed tolerance: if 5% of the samples are late, two of three give 16 suspicions in 200 blocks of 16 shards. |

## Design

[Protocol](../docs/protocol.md#health) has the rules. The choices were:

| question | choice | alternative |
|---|---|---|
| The reference of a probe | The first reply of its own round. | The last latency of the fastest shard, which is outdated when the leader itself becomes slow. |
| Jobs in a probe | Only in rounds that test a return, and the control runs them too. | In every probe: busy shards would look slow. In the slow shard's alone: none would return while all jobs are slow. |
| Noise | The tolerance includes the median of the shards' worst recent delays in blocks. | Also their delays in probes: seven slow shards of eight would excuse each other. |
| A return | A backoff from the suspicion, then three prompt probes. | Prompt probes throughout the backoff, which needed a second rule for busy hosts. |
| A leader's own load | It subtracts a delay that grows with the square of its recent bytes. | Three predicates. A linear delay hid a starved leader for over 2 s. |
| Thresholds | One constant, validated at compile time. | Settings: a figure that needs raised timeouts shows a fault. |

## Results

`measure_failure_handling 8`, before and after, in virtual time: 8 seeds of 16 s, about 540 blocks a row, 8 shards, with 1%
of the messages 2 s late. The second build also has other changes of the same hours, and any new message changes a seed's
course, so small differences mean nothing.

| fault | suspicions | backups | retries | elections | blocks over 300 ms | slowest, ms |
|---|---|---|---|---|---|---|
| no fault | 0 → 1 | 1 → 2 | 0 → 0 | 0 → 0 | 0 → 0 | 91 → 79 |
| all at half speed | 1 → 2 | 1 → 3 | 0 → 0 | 0 → 0 | 0 → 0 | 231 → 204 |
| all pause up to 20 ms | 12 → 3 | 4 → 2 | 0 → 0 | 0 → 0 | 0 → 0 | 185 → 181 |
| all pause up to 60 ms | 70 → 2 | 23 → 5 | 0 → 0 | 0 → 0 | 1 → 0 | 310 → 288 |
| all pause up to 250 ms | 211 → 84 | 109 → 70 | 10 → 4 | 0 → 0 | 162 → 142 | 1103 → 636 |
| the same, leader killed | 183 → 66 | 101 → 70 | 5 → 4 | 8 → 8 | 165 → 177 | 1114 → 1422 |
| the same, shard killed | 213 → 81 | 105 → 70 | 15 → 14 | 0 → 0 | 159 → 185 | 1260 → 2580 |
| leader paused | 0 → 1 | 1 → 2 | 0 → 0 | 8 → 8 | 1 → 3 | 306 → 432 |
| leader 100 ms late | 64 → 65 | 1 → 3 | 0 → 0 | 8 → 8 | 0 → 0 | 217 → 217 |
| shard 25 ms late | 13 → 9 | 9 → 15 | 0 → 0 | 0 → 0 | 0 → 0 | 151 → 222 |
| shard starved | 16 → 8 | 10 → 13 | 0 → 0 | 0 → 0 | 0 → 0 | 121 → 256 |
| shard hung | 37 → 9 | 210 → 26 | 0 → 0 | 0 → 0 | 192 → 0 | 4422 → 241 |
| shard cut from the client | 8 → 9 | 15 → 13 | 0 → 0 | 0 → 0 | 0 → 0 | 137 → 244 |
| executor paused | 8 → 9 | 5 → 4 | 4 → 2 | 0 → 0 | 0 → 0 | 139 → 93 |
| executor hung | 38 → 9 | 215 → 15 | 15 → 13 | 0 → 0 | 190 → 9 | 4750 → 494 |

In the one seed that was read, every suspicion under pauses of 250 ms was the link layer's report of an unreachable shard.
A killed shard under such pauses became worse, and so did the slowest block of some single faults; neither was diagnosed.
The suspicion without a fault was first traced to the client's first block, whose runs have random sizes.

What single changes gained:

| change | gain |
|---|---|
| probes with jobs, and the new tolerance | hung shard: 192 to 95 late blocks; hung executor: 190 to 14; suspicions under pauses of 60 ms: 70 to 2 |
| a verified straggler is a late sample, and a hedged block counts at most its expected time | hung shard: 95 to 0 late blocks |
| the wait for a slow leader shrinks with its excess | leader 100 ms late: 4 to 0 late blocks |

Of 1,000 seeds, 6 missed the cadence with a slow shard and a paused backup, and 6 with a leader whose only route has a low
rate. None of 2,000 does now. Of about 2,700 random runs with lasting faults, none failed before and one did on an intermediate
build: a leader 25 ms from a majority, whose own delay widened its tolerance.

With real processes, 30 nodes on four cores of a busy machine, a crash-looping leader stopped commits for 2.7 s instead of 15
to 20 s. A dead leader beside a standby that was paused half of the time stopped them for 1.4 s. Each is one run.

With 64 shards and two coordinators on two cores of that machine, the goodput was equal (50,000 to 55,000 a second, two runs each).

## Wrong guesses

- **That a short margin is enough under any overload.** Those 64 shards had an election in 2 of 8 runs. In the one that was
  logged, the standby's own rounds took 723 ms and its margin was four times their excess over the lease, 1.7 s. It is now
  16 times that excess. That step was not measured with real processes.
- **That the code would halve.** It grew from 2,441 to about 2,700 lines without tests, and the text fell from 1,488 to 933
  words. The verdicts merged, but nearly every branch of the old recovery answers a named scenario, and came back as a row of
  the table in `choose_action`.
- **That any computing straggler is late.** With the shorter polls below, an overloaded cluster then verified each transaction
  twice. Only one that has verified its slice counts now.
- **That polls can always restart their backoff when other hosts are late.** Under saturation, 80 ms without a finished job
  is no stall. They restart it only at the normal load level.
- **That the replicas' statuses can stay recent after one pause.** A refusal then came from a replaced process.

## Hedging the serial executor

Three of 100,000 seeds committed nothing for 30 s at `f5d1747`. In each, the jobs of several shards hung while they
answered heartbeats.

| seed | cause |
|---|---|
| 92035388, 92085797 | A stalled serial executor could only be replaced by a retry, which cancels its work. So that a long job could finish, each successor got twice the time, without a bound. Two hung shards took turns, and the time passed 30 s. The lease that one leader gave up was irrelevant: its standby was cut off. |
| 92093049 | The leader's own jobs hung. A client's rival blocks ended its epochs, each of which forgot the hung planning job, and restarted the standby's wait. |

The count of epochs without a commit had already removed the third cause. The first is removed by giving the executor
backups, which cancel nothing, so no timeout has to grow. `hung_shards.rs` has a scenario for each, and all fail at `f5d1747`.

| option | why not |
|---|---|
| A backup for any block, by executing its ancestors again | Their own ancestors have committed, and their requests are gone. |
| Copying the executor's changes to a standby | It doubles the busiest link for a case that paced blocks never have. |
| **A backup if the block reads at its base, and else one retry** | Chosen: the retried block reads at its base. |

## What the production layout showed

The question for separate machines was what each fault costs at peak load. On one machine, a paused node frees its cores
for the others, and no link can be cut alone. [Performance](../docs/performance.md#failures) has the current figures.

The first run had 78 of 200 blocks late and 21 suspicions **without a fault**, and up to 2.3 s with one.

| finding | change |
|---|---|
| A lost or suspected preloaded batch made the client send 53 MB through the coordinator: 500 to 1,300 ms. | The submitter sends its references as a manifest, and serves the one run that is requested. |
| With preloading the reference latency is nearly zero, so any shard that was 30 ms late was suspected. Another then had two batches, was late, and was suspected too. | A sample is late only if it doubles the block's time. A suspected shard keeps a batch that it has verified. |
| `preload_block` waited 1 s for a paused shard, and then gave up the whole block. | It moves that batch to a shard that has answered. |
| Repeats on a timer doubled the traffic whenever the client's link was the limit. | A batch is repeated only once half of its siblings have been acknowledged. |
| One lag of 30 to 100 ms gave a standby a margin of 200 to 830 ms on top of the lease. | The lease counts towards the margin, and a reset connection needs none. |
| A new leader found the shards of a paused zone 150 to 200 ms after its election began. | A standby that loses a replica sends each shard one message. |

The second run had 1 of 190 blocks late and no suspicion. It also had a faster serial executor, earlier preloading and other
machines, so the gain of each change is unknown. The last was made afterwards, and is measured only in the simulator. A third
run, on other machines again, had 52 of 170 late, mostly because the client's preloading ended late. Why it did is unknown.

## Tests that passed by chance

Several scenarios passed their 8 seeds and failed 2 to 28% of others, so any new byte in a message could break them.

| cause | change | failing seeds |
|---|---|---|
| Each block of a burst waited 80 ms for its own poll of the same shard. | A straggler's slices in later blocks get backups at once. | starved or hung shard: 5 of 120 before these three changes |
| A block of one to three slices has no siblings, so a hung job that other jobs made look advancing got no backup. | One verified straggler is enough. | |
| One optional backup of a large slice left the token bucket in debt for seconds. | Such a backup needs its whole cost as credit. | |
| A slow link between two shards needed two late blocks, and probes of healthy shards do not visit it. | One late block starts the probes of a slow shard. | 9 of 32, then 0 of 64 |

A hedge was also wrong when every link was slow: each copy of a run queued behind the others, and a retry sent them all again,
so that one seed committed nothing for 30 s. No copy now starts behind an overdue transfer.

Hedging later blocks under a standing backlog was a wrong guess: an overloaded cluster verified 11.3% of its transactions
twice. So did further backups of a slice whose backup was advancing (11.7%). Both are now excluded.

A shard could stay out for tens of seconds under overload. Its probe visits every healthy shard and the control's does not,
and a reply after 1 s was discarded. Under overload, any reply within the status margin is now on time. A directed test shows
this cause. Real runs of `chaos` still took up to 87 s to "recover", for two further reasons found by reading: the status omitted
shards that were only busy, which is fixed, and a recovery ends only once the backlog has drained.

## Starved nodes at peak load

The question for separate machines was why a starved node costs several slots although a paused one costs none.

| finding | change |
|---|---|
| A preloaded block is verified after 5 ms, but the first poll came at twice the time of the whole block, 200 ms. | The verification has its own deadline. |
| A poll waited for the leader's lag and the shards' jitter, although 15 of 16 hosts had answered. | It ends once three quarters have. |
| A starved executor needed one poll for its slice and a second for its serial job, which cannot be late before that slice has sent its request. | Both get a backup at once. |
| A leader subtracted the delay of 53 MB in its queues, about 2 s, although those bytes never reach it. Its rounds took 20 to 260 ms when starved, and under 12 ms in 99% of healthy rounds. | Such blocks excuse at most 20 ms. |

One binary with temporary switches ran both variants in turn. The first three changes had one switch, so their separate gains are unknown. The switch of the last was a limit of 30 ms
for all blocks; the committed rule was not measured. A cell has the slowest block of each fault, with the late blocks in parentheses.

| starved | before | after |
|---|---|---|
| a shard | 100, 355 (2), 394 (1), 553 (1) | 89, 275, 276, 314 (1), 334 (1), 901 (5) |
| the executor | 363 (1), 365 (2), 522 (2), 584 (4) | 235, 238, 291, 293, 415 (2), 446 (2) |
| the leader | 321 (1), 389 (1), 392 (3), 534 (8), 565 (6), 642 (8), 667 (7) | 308 (1), 321 (1), 329 (1), 449 (4), 453 (2) |

Three alternating healthy peak runs had a p50 of 74, 83 and 74 ms with the first three changes and 79, 80 and 83 without, and no backup. The cost appears under noise:
in the simulator, with all nodes pausing for up to 60 ms, 8 seeds have 46 backups instead of 10, and as many suspicions.

The remaining misses:

- **901, 415 and 446 ms** came in the first 25 blocks of one run. The usual time starts at 10 ms for each MiB, five times too high for a preloaded block, and moves by an eighth with each
  sample. A new leader starts there too. Starting from the first sample was not tried.
- **A slow link or serial job** is still found only at twice the block's time, because its slice is verified.
- **A starved leader** was replaced after 0.6 to 1.6 s in three of five faults. Its planning job suffers most, at 130 to 300 ms instead of 3, and is no part of its latency: a long plan can also be honest work.
- **A paused zone** costs the lease, the election, and the upload and verification of five batches on the remaining shards.
- **Suspicions at base load** are mostly late probes. The three suspected shards that were checked had lost 26 to 59% of their processor time to the host.

Waking the client's poll of a standby when it loses the leader would gain about 10 ms, less than the noise, and was not built.

## What is inherent

- **A paused leader costs the lease.** It is 300 ms, or 250 ms for a client's report. The election's two synced rounds and the
  resubmission add 100 to 170 ms, so a block that starts with the pause misses 400 ms at any load. A shorter lease would not
  survive the pause of 225 ms that a healthy leader had in one of 190 peak blocks.
- **A paused shard costs the link timeout and one batch.** At peak, the slowest such block spent 117 ms until the report, 72 ms
  on the upload, 45 ms on the verification and then the usual 110 ms. Only verifying every batch twice would avoid that.
- **Under overload, a dead node looks like a slow one.** While all nodes pause for up to 250 ms, nearly every report of an
  unreachable shard is false, so a backup waits for two polls, which the lag stretches to 800 ms each. For the same reason a
  standby whose own rounds outlast the lease waits up to 8 s.

## Not done

- The code has not halved. The special cases of the serial executor and of other builds are gone, and those above came in.
- Replicas are not peers of the detector: one of three is always outside the majority, so a backoff would exclude all.
