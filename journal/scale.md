# Scale: many keys, shards and validators

The machines and final figures are in [docs/scale.md](../docs/scale.md). This entry has what was tried on the way.
Figures are single runs on shared virtual machines unless a table says otherwise.

## Retrying a backlog

**Problem.** In the rehearsal (12 validators on 100 machines) a pause of 1.7 s made one validator 8.5 s late, and
another was 6 s late without any fault. The coordinators' logs showed a timeout every 0.4 s, each of which retried all
8 pipelined blocks. That resends 28 MB and repeats the declaration and reads of every block, at the priority of the
first block's execution. On one-core machines the first block then missed its next timeout.

**Change.** A timeout shrinks the window of concurrent attempts to 1, and each executed block adds 1.

8 validators, 100 blocks, the same seeded faults about every 8 s, the two builds alternating:

| build | commits over 300 ms, of 800 | p90, ms | maximum, ms | retries |
|---|---|---|---|---|
| retry everything | 210, 174, 210 | 3,200, 1,867, 3,645 | 9,461, 10,902, 8,410 | 58, 103, 52 |
| window | 136, 139, 131 | 1,055, 1,214, 998 | 3,961, 3,703, 3,321 | 28, 23, 59 |

Not built: ordering a shard's critical jobs by height, and a timeout that grows with the number of blocks in flight.

**Still open.** Shards that are merely saturated can count as unreachable. With default timeouts, 64 one-core shards and
blocks of 200,000 in 64 batches, an early build retried over 1,000 times in 15 s and the run had to be ended. With the
backoff of retries and this window it finishes at 1.17 million transactions a second, with 29 retries and 23 of 60 blocks
resubmitted whole. With both timeouts at 1 s it reached 1.62 million without a retry.

## What limits the shard count

The guess was the coordinator's link: 1.75 Gbit/s, or 1.24 million transactions a second. **That was wrong for blocks of
20,000.** With 16 slices and 8 partitions, whole blocks reached 586,000 and preloaded ones 573,000 (an earlier build).
Both wait for the chain between consecutive blocks, whose rounds cost more with every message. A one-core machine spends
over half its time in the tunnel and the kernel.

Preloading does help, in another way: its batches are the slices. With fewer batches than shards, and consecutive blocks
rotating over the shards, all shards verify while each block sends few messages.

| block | shards | partitions | batches | messages a block | transactions a second |
|---|---|---|---|---|---|
| 20,000 | 16 | 16 | 16 | 964 | 468,000 |
| 20,000 | 16 | 8 | 16 | 547 | 573,000 |
| 20,000 | 16 | 4 | 16 | 340 | 635,000 |
| 20,000 | 16 | 4 | 8 | 172 | 695,000; 770,000 * |
| 20,000 | 16 | 4 | 4 | 85 | 848,000 * |
| 20,000 | 16 | 8 | 4 | 146 | 998,000 |
| 200,000 | 64 | 16 | 64 | 6,047 | 1,618,000 * |
| 200,000 | 64 | 16 | 32 | 2,692 | 1,935,000 * |
| 200,000 | 64 | 16 | 16 | 1,293 | 2,491,000 |

The rows come from four builds, so only large differences mean much. In the last row 7 blocks were resubmitted whole.
`*` marks `MIMALLOC_PURGE_DELAY=-1`, tried because page zeroing was 13% of a shard's profile. One pair of runs gained 11%,
which was too little evidence for a default that keeps memory.

The goal of 12 times one shard at 16 is **missed** (8.2, or 5.8 with whole blocks). The goal of twice that at 64 is met
only with blocks of 200,000. Going further needs a shorter chain, for example shards that pass their writes straight to
the next block's readers. That was not built. These runs also precede delayed acknowledgements.

### Feeding

One client cannot send the batches of 2 million transactions a second, which is 2.8 Gbit/s. Preloading a whole run in
advance would hide the signature checks from the throughput. `kiroa feed` therefore follows the committed height with a
fixed lookahead, and continues past the last measured block.

## 2 billion keys

The first run had 2 late blocks and a median of 121 ms with idle CPUs. Its stage times pointed at the outputs, wrongly:
the machines' clocks differed by up to 80 ms. With the clocks set, about half the time was the upload, since one
connection carries 0.5 Gbit/s. CUBIC instead of BBR did not help, and four connections carried 0.9 Gbit/s. The second
run has the client on the coordinator's machine, two-core shards and a later build; their gains were not separated.

For some seconds after the 2-billion-key processes exited, the next cluster on those machines had medians of 150 to
200 ms instead of 42. The cause was not established.

Each state node derives all 2 billion keys to find its own 62 million. Only a synthetic genesis needs that, and the whole
load takes under a minute, so it stayed.

## 120 validators

The plan ran twice on the 1,000 machines. The first time, copying the files took longer than planned and the nodes
started 15 s after the common start time. Every validator began about 28 s behind, with the faults of that period hitting
it at once. All still agreed with the reference, the quorum had caught up by block 140, and 138 blocks were late.
The second run, with the same seeds and a start time that was met, is the one in the manual.

Records with different partition counts are compared by folding the finer one. Every pair is compared, because two
validators with 8 partitions can locate a difference more closely than a reference with 2.

## Blocks on a small client

`bench` held every block in memory: 3.5 GB for 1,000. With `--cache` it now writes them as they are signed and maps the
file. A reading thread would have put a copy of every block into the timed run. A run whose file exceeds the client's
memory was not measured.
