# Parked reads

## Problem

At full load the chain *stage N, read, execute N + 1, stage N + 1* sets the throughput. It took 14.7 ms
while the nodes used 15 of 32 cores, and about 8 ms of it passed between staging and the last shard
having its values. The 16 reads of a partition started together with the hashing of N. Each visited all
32 stripes, took their cache misses, and slept whenever it met a stripe that was being updated.

## Choice

The keys are known several blocks early. A parked read is looked up as soon as a version one below its
own is readable. When its own version is staged, only the write sets between the two are consulted. They
are immutable, so this takes no lock, and it is correct for any two retained versions, so the replica
need not know that the first is the parent. If that was discarded, the read is done in full. A full read
now visits locked stripes last.

`kiroa bench --accounts 50000000 --blocks 200`, alternating, at raised priority on a 32-core machine with
a load average of 50 to 100 from other work:

| version | million transactions/s | staged to the first shard's values | to the last shard's |
|---|---|---|---|
| full reads | 1.48, 1.49 | not recorded | not recorded |
| prefetch, then rebuild each list in one job | 1.49, 1.55 | not recorded | not recorded |
| the same, in a later series | 2.23, 2.22 | 0.9, 0.9 ms | 3.2, 3.0 ms |
| keep key prefixes and value offsets, copy unchanged runs, four reads to a job | 2.21, 1.77 | 0.5, 0.4 ms | 3.3, 4.5 ms |

The two series differ in the machine's other load and in other nodes' code. **The gain in throughput is
not established.** The first rebuild cost 0.7 ms of CPU, three times my estimate, because it made three
passes over variable-length values. Now the first reply arrives after 0.4 ms, but the others are spread
evenly over the next 3 to 5 ms, the same for every shard and whatever the number of hashing threads.
That points to waits for a core on this shared machine, which hide the difference. State CPU time was
4.6 to 4.8 µs a transaction before and 4.4 to 4.6 after.

## Not built

Replies could be patched from the unresolved outputs, which would take staging (0.9 ms) off the chain as
well. A replica would then answer from a version that it might fail to stage.
