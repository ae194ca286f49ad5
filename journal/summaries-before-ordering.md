# A preloaded block is planned when it arrives

## Problem

A preloaded peak block still made a round trip for its summaries. On 31 machines (`36d0cf22`, quiet hosts, ms after the manifest, median block) the last summary reached the leader
at 8.2, the planner's job took 3, and the programs arrived at 12.7. On noisy hosts the plan came at 17 to 22 ms, and on a busy leader at 68. The step waited for the slowest of
16 shards, for 1.8 MB on the leader's link, and for the wakeups of the planner's threads. None of that depends on the order.

[preparation.md](preparation.md) had estimated a gain of 4 ms and left it. That estimate assumed reads after the ordering, which [are gone too](values-before-ordering.md).

## The seed

A summary needs the chain's fingerprint seed, and every lone block was a chain with a seed of its own.

| question | options | choice |
|---|---|---|
| What named a chain? | The plan hash covered the seed, and another seed gave other identities at the serial executor. | The plan hash covers the chain's identifier too. The executor's changes were already keyed by epoch and identifier, and are dropped at each block that reads at its base. |
| When does the seed change? | By time, with two seeds during an overlap; at the start of a chain. | At the start of every 64th chain. The next block is then furthest away, so the shards derive their remaining batches again in time, and no batch needs two seeds. |
| Who gets it? | Every shard with each heartbeat; shards that ask. | Shards that have a prepared batch. A cluster of whole blocks sends no new message, and keeps one seed for each chain. |
| A chain outlasts the change. | Ignore it; announce that chain's seed while it grows. | The latter. The first version missed for the whole life of one chain in 64. |

## The fee recipient

A batch credits a placeholder, and the slice the real key, which lies in another partition of the summary.

| option | result |
|---|---|
| A program of another kind, for the summary with placeholders. | Not built. Every host and backup would need both kinds, and a fee recipient that sends a payment a second fallback. |
| The fee keys as a second, small summary of each slice. | Not built. It changes the program's layout for prepared slices, so hosts must agree on whether a slice is prepared. |
| The leader derives the very bytes that the slice would send. | Built. The batch states, for each placeholder, how many earlier keys each of the 256 partitions has. The key digest is an exclusive or over the keys, so the leader replaces one term. |

With equal bytes nothing else changes: one missing summary costs only its own slice, a backup's summary is compared as before, and the host checks the program's key digest against its own keys. The leader calls
the runtime, so it must have the shards' executable. If the batch has the class of a fee key in another way, the slice has one key fewer, and sends its summary.

An early summary does not show that the shard still has the batch. Only its `Verified` message makes it a holder for a retry, and a retry uses no early summary.

**A wrong guess:** I first used the summaries only for blocks that refer to their batches, and all simulator tests passed. The first real run had no hit, because the Rust client submits a manifest,
which the simulator's client never did for a preloaded block. It now does. Seeds 405 and 458 then missed their cadence: their shards refuse every batch, and the new client named those batches anyway, which the
libraries do not. Scenarios with both a latency limit and such shards now draw no manifest of batches.

## The plan

| option | work after the ordering, for 16 batches with 590,000 entries |
|---|---|
| The chain planner on the early summaries. | One job of 3 ms on four threads. It remains the path for overlapping blocks and misses. |
| Two masks of batches for each entry. | Not built: 9 MB to read. |
| Two bits for each entry and each other batch. | Built: 240 unions of 9 KB, inside the state machine. The programs leave within 0.5 ms of the manifest. |

The comparisons grow with the square of the waiting batches, so a batch is compared with at most 64 others and 1.6 million entries, and with none under a backlog. A block in which any batch names
the fee recipient's account gets the planner's job.

## The slice's first steps

With the program there after 1.5 ms, two steps that had hidden behind the plan were next. On 31 slower machines, binding and classifying took 1.3 ms typically and 3 on the last shard, mostly for cold memory: the
keys three times, and one write into each transaction's accesses. The records had taken 0.4 to 1 ms on the faster machines.

- The summary's job keeps the classes and the digest. The slice replaces the placeholders' entries inside the state machine, and its first job begins with the program.
- Records depend on the height, so a runtime must state that they depend on nothing else. They are derived for the height after the last commit, and used only at that height.

## Results

The summaries, their comparisons and the early values together: `6f040ace` against `3ab53c7f`, alternately on one quiet 32-core machine that ran all nodes, with 1.5 ms of latency each way and every root
verified. Each cell has three runs of `benchmarks/one_machine.py`, in ms. The first run before the change also generated the blocks, and was noisy.

| preloaded blocks | measured | p50 before | p50 after | slowest before | slowest after | last values, before / after |
|---|---|---|---|---|---|---|
| `skewed`, 300,000 | 15 | 106, 93, 85 | 85, 82, 78 | 122, 100, 91 | 90, 94, 89 | 17 / 10 |
| `uniform`, 300,000 | 10 | 176, 137, 126 | 142, 118, 123 | 224, 150, 145 | 170, 135, 140 | 23 / 13 |
| `hub`, 100,000 | 15 | 53, 54, 50 | 48, 48, 45 | 59, 60, 58 | 52, 52, 51 | 11 / 6 |
| `skewed`, 20,000 | 25 | 32, 31, 29 | 26, 23, 23 | 35, 33, 31 | 28, 26, 25 | 9 / 4 |

The plan came after 14 to 15 ms for the first row, and now within 0.5. Unpaced preloaded blocks of 100,000 gave 1.20, 1.13 and 1.34 million transactions a second before, and 1.24, 1.33 and 1.20 after.

A large block has 9 to 12% more messages, and the leader uses up to 0.1 µs more for a transaction. `skewed` sends the same bytes, and `uniform` 5% more; I suspect outputs whose wait for a confirmation expired on the
shared cores, but did not confirm that. Whole blocks and the workloads `chain` and `hot-accounts` were not measured.

On 31 machines the programs then reached half of the shards 1.5 ms after the manifest and the last one after 3.2, against 12.7 and 14.2 on faster machines before. That build had other changes too.
The slice's first steps came later, and have no alternating runs here. With them, the stage `summarized` coincides with `assigned`.

## What remains

- A batch that arrives in the last 30 ms is not verified in time, whatever else is prepared.
- A shard sends nothing ahead while it executes a final block, so a backlog gains nothing.
- One payment to or from the fee recipient costs its slice the round trip, and its block the planner's job.
