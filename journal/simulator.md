# The deterministic simulator

## Problem

The promises concern interleavings that a real cluster produces once in many hours, and a wrong read or an unsynced acknowledgement can leave every root unchanged. The simulator had to observe those directly, cost tens of milliseconds a seed, and be shown to fail when the code is wrong. It was written from the promises and the message definitions, before the machines it tests had landed.

## Choices

| question | choice | rejected, and why |
|---|---|---|
| Signatures | Generated transactions carry a digest in place of each signature. | Memoized real signatures: nonces and amounts differ in every seed, so a cache would rarely hit and signing would remain. Not measured. |
| P3 at each commit | Search the synced bytes of each disk for the version's lineage. | Recovering a copy of every disk at every commit costs a store for each replica and block, and trusts the code under test. Power losses exercise recovery anyway. |
| P2 inside a shard | The runtime wrapper compares the readable slots of each transaction with those that the reference saw. | Checking only read replies misses a shard that uses a correct reply for the wrong attempt. |
| A crash inside a job | The disk ignores all operations after the first few, and the node crashes when the job returns. | Running jobs as coroutines would change the production interface. |
| Unexpected messages | Altered copies of live messages, timed just before or after the original. Each has a defect that the receiver can detect. | Random messages almost never match a live attempt, so they test only the first line of the fence. |

A profile of 100 seeds is flat: BLAKE3 7%, `memmove` 6%, the lineage search 4%, then the allocator. No optimization was attempted beyond small blocks.

## Bugs found in the system

All four stop progress. No seed produced a wrong answer or lost a commit.

| bug | frequency | cause | fix |
|---|---|---|---|
| A blocked data path stalled the cluster and caused a resend storm. | 62 of 1,000 seeds, with 37 million resends | Probes were acknowledged, so the link reported the peer as reachable and resent the lost message every round trip. | After 10 overtaken resends the peer is unreachable until that message arrives. A shard that cannot deliver to the coordinator gets no work. |
| Work never left a majority of shards whose jobs hang. | 13 of 40,000 seeds | Most shards being busy counted as overload without end. | A second timeout quarantines them if a shard is idle. That fixed 6 of the first 9 seeds. In the other 3, a 0.5 s quarantine expired before the next timeout and slices alternated between hung shards, so quarantines are now renewed until a block executes. |
| An election never finished although a majority was healthy. | 1 of 30,000 seeds (104375) | One replica alone held the last uncommitted blocks. It answered directives but served no catch-up request. | After 1 s the coordinator elects again without that log, if the rest are a voting majority. |
| The lowest block was not retried for a minute. | 1 of 100,000 seeds (85854) | It waited for one replica's stalled log while another had missed its output. Each retry of a child doubled the shared backoff, so the parent's timeout grew faster than it elapsed. | An attempt's timeout uses the backoff from when it started. |

Each has a named regression test. After the last fix, `kiroa simulate --seeds 0..100000 --threads 12` passed in 397 s on a shared 32-core EPYC (48 ms of CPU a seed). It committed 2.5 million blocks in 76 simulated hours and checked 10.9 million read replies; 67,424 lost disks recovered. With debug assertions and overflow checks a seed costs 74 ms. The simulator's test suite takes 119 s on 2 cores.

## Wrong guesses in the simulator

- The lineage search first reported 14 of 1,000 seeds as unsynced. The log puts a tag and checksum in each sector, which can split the 32 bytes. It now searches for either half.
- The client ignored answers to requests from before its last failure. A `Busy` then hid a `BatchUnavailable` on every resubmission (seed 236 of that time).
- The load stopped during recovery while the coordinator held final blocks that the client had replaced. One lacked a preloaded batch and was never resubmitted (7 seeds, such as 2242376). The client now completes every height that it has submitted. An earlier rule read the status instead, which no shipped client does.
- The client submitted preloaded blocks without batches, which the coordinator refuses by design.
- A commit was checked against the epoch that first announced it. A coordinator can commit and step down in one step (seed 103006), so the check now also runs at the moment of the decision, with that epoch.

## Mutation check

The 36 mutations, their current results and the script are in [the mutation check](mutations.md).

All 36 were caught at the time. The early-message mutation and 11 others survived the first 400 seeds of the first simulator, although the unmodified code had already passed 10,000 seeds. These additions caught them:

| addition | mutations caught |
|---|---|
| an altered duplicate directly after the original | duplicate check |
| invalid views with the highest revision | view validity |
| a quarter of the seeds run many short epochs with bare majorities, and split clusters in which a replica forgets its promise | best log, unverified quorum, both admission rules |
| a restart must not lower a reported promise | promise before fsync |
| a commit needs a majority that has reported the epoch as its `log_epoch` | older `log_epoch` |
| valid inputs must never fail a slice | older view, job result |
| scenarios that allow no retry | early messages, reused state |

The promise mutation first removed only the deferral of the answer to an election. That survived 400 seeds and appears to be harmless, because a status reports only the synced promise, so it was extended to report the unsynced one. Two mutations only cost retries, which random runs cannot tell from the effect of faults; only the named scenarios catch them.

## Fuzzing

Each libFuzzer target ran for 20 s on one core without a failure: 0.2 million inputs for `data_directory`, and 1.7 to 24 million for each of the other eight.

## Seed 30118

At commit `ad81a16`, with more fault kinds than above, 99,999 of 100,000 seeds pass. Seed 30118 makes no
progress after healing (`kiroa simulate --seeds 30118 --verbose`). No safety rule fails.

`state-0-2` goes from voting to empty without a restart, apparently to copy a snapshot from a peer.
Before the copy ends, `state-0-1` loses its disk and `state-0-0` restarts. One unverified replica with
state is no quorum, although only one disk was lost. A replica now keeps its old state until the
copy is verified ([catch-up](catch-up.md#keeping-the-old-state)).
