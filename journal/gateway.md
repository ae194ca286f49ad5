# Mempool, gateway and devnet

**Problem.** Nobody could submit one payment or look it up. The goal is the base load of 67,000 payments a second on one
machine, with a p99 of 500 ms to a `committed` answer, and a look-up of 10 ms among 50 million payments.

## Where the gateway gets blocks and results

| option | verdict |
|---|---|
| The gateway inside the sequencer's process | A pause or crash of the index would stop blocks. Not built. |
| The change feed alone | Replicas keep 1,024 blocks, so a longer outage would end the index for good. A longer retention only moves that limit, and slows each restart of a replica. Not built. |
| Executing every block in the gateway | One path, but it repeats the cluster's work with about four database reads for each payment. Not built. |
| **Bodies from the block file, results from the feed, and execution only for blocks that the feed lacks** | Chosen. The index holds the genesis and every change anyway, for balances at any height. |

The index is derived data, so it is not synced. Instead the gateway answers 503 after a start until it has reached the
cluster's height. Rejections depend on submitted bodies that no block has, so they are synced.

## States

The first idea was to name malformed bytes by their hash and reject that id. A transaction's body without its signatures is
malformed, and its hash is the transaction's id, so anyone could have had a payment reported as `rejected`. Only bytes that
are not a valid body are rejected now. For the same reason, `fee_unpaid` and `invalid_signature` are refusals and no state.

## Mempool

- A check cannot show that a future nonce can pay, because `invalid_nonce` precedes `fee_unpaid`, nor that several
  transactions of one payer can. Reading every payer's balance would add two proofs to each payment, so the pool asks for
  funds only in those two cases.
- A check takes a few milliseconds, in which a block may commit. With the old nonce, the successor would wait for ever. The
  pool keeps the nonces and debits of 16 blocks, and corrects older evidence with them. Checks name the pool's own version,
  so evidence is never newer than the pool.
- Marking proposed transactions would need a call for each lost proposal. The builder takes the ancestors instead.
- Reservations at first counted only a sender's own debits, which [gave away block space](f147-unpaid-transactions-in-blocks.md).

## Index

A payment makes about six entries, five with random keys. `fjall` is an LSM tree in Rust. RocksDB has a long C++ build, and
SQLite and redb would write a random page for each entry; neither was tried. On an overloaded machine, `perf` gave 58 µs a
payment for insertions into `fjall`'s skip list, which has one writer. So the index is 16 databases, selected by hash.

Requests that wait for a commit first read the databases after every block, which cost about as much as the insertions. They
now read the last blocks in memory.

`benchmarks/gateway.sh` on an idle 32-core AMD EPYC, with 50 million accounts, 8 shards and 4 partitions. Each run adds 14 million
payments as fast as they commit, and then at once measures 60 s at 67,000 a second, in requests of 200, beside 500 look-ups a second.

| index | payments indexed | fill, a second | to `committed`, p50 and p99, ms | look-up, p50 and p99, ms |
|---|---|---|---|---|
| equal memtables, 2 workers, default compaction | 14 million | 84,900 | 206, 2,795 | 3.6, 730 |
| | 32 million | 74,200 | 203, 3,048 | 2.6, 666 |
| | 50 million | 83,300 | 251, 6,246 | 3.8, 4,157 |
| **unequal memtables, 1 worker, ratio 5, write queue** | 14 million | 71,700 | 197, 335 | 2.8, 39 |
| | 32 million | 80,300 | 183, 296 | 2.6, 41 |
| | 50 million | 111,300 | 183, 297 | 2.1, 42 |

The source of `fjall` 3.1 suggests three causes of the first stalls. It syncs each new version of a tree under a lock that reads
and writes need, so they stall whenever the disk is busy. Equal memtables made all 16 databases compact at the same moment.
And the first of several workers resends compaction requests to itself in a loop while another compacts. The databases now have
one worker, memtables of different sizes, and a smaller level ratio.
A queue of 32 blocks precedes them, so a `committed` answer does not wait for a write; every other read that could contradict
it does.

These changes were measured only together, and the two versions on separate virtual machines, so no single gain is known. The gateway's
processor time fell from 102 to 110 µs a payment to 53 to 67. The second machine's processors waited for their host for 32 to 226 s in
a run, against 5 to 12. The disk takes 100 to 300 MB/s.

## Look-ups

The p99 of a look-up was then 39 to 42 ms, against a goal of 10. Timers in the gateway counted the look-ups with a part of at least 10 ms, in three
runs of 20,000 look-ups among 10 to 23 million payments:

| part | through `fjall` | through a snapshot |
|---|---|---|
| waiting for the lock of the tree's version | 148, 172, 158; up to 155 ms | none |
| the read, with that wait | 150, 174, 163 | 0, 0, 2 |
| the handler | 161, 212, 197 | 28, 9, 21 |
| the client's total | 392, 488, 406 | 274, 278, 368 |
| p50, ms | 1.9, 1.9, 2.2 | 2.6, 2.6, 2.9 |
| p99, ms | 23.9, 31.5, 29.3 | 11.0, 11.2, 11.9 |

`fjall` holds that lock while it syncs a new version, deletes tables and frees memtables.

| option | verdict |
|---|---|
| the ids in their own databases, which flush less often | moves the stalls above the 99th percentile, and keeps them. Not built. |
| RocksDB or LMDB | a long C++ build, or a random page written for each payment. Not built. |
| **each write keeps the list of memtables and tables, and reads use that** | Chosen. It needs undocumented functions of `lsm-tree`, whose version is therefore pinned. |

The first snapshot had only range reads, which skip the Bloom filters and cost 0.7 ms more. Point reads now search the tables' filters first.

The rest of the tail was mostly outside the handler, and the benchmark itself caused much of it. Its look-ups shared four threads with its payments,
and Tokio's timer started 1% of them at least 5 ms late. They now have their own threads and connections, with a precise sleep and a time slice of 1 ms. That is
a change of the measurement, not of the gateway. It was measured only together with the filters and with a map of submitted ids that no longer grows under its lock.
The gateway of `70b27b13` was not measured with the new client, but the lock alone delayed 0.7 to 0.9% of its look-ups by at least 10 ms.

Last, the threads that answer requests got the nodes' time slice of 1 ms, so that they preempt the index's writers. A lower priority for the writers was rejected,
because busy programs would starve them ([K20](k20-starvation-by-niceness.md)). Alternating runs among 50 to 65 million payments:

| time slice | look-up, p50 and p99, ms | to `committed`, p99, ms |
|---|---|---|
| default | 0.9, 6.3; 1.0, 6.7; 0.9, 5.8 | 269, 248, 257 |
| **1 ms** | 0.8, 5.4; 0.8, 5.1; 0.8, 5.2 | 267, 240, 266 |

The slowest look-up of a run still takes 28 to 57 ms, for an unknown reason.

## Fuzzing

With coverage guidance and a corpus of adversarial transactions of rules 2, `transaction` ran 2.7 million inputs in 5 minutes, `submission` 28 million in 5,
`genesis` 8.7 million in 3 and `receipt_proof` 43 million in 2. None failed. A fuzzer cannot sign, so the operations are left to the checker's generator.
