# Checking transactions without a block

**Problem.** A wallet's estimate was a proposal. It needed admin credentials, and 16 of them made consensus's own proposal `busy`.

| option | verdict |
|---|---|
| A separate pool of proposals | Each still takes shards, staging and hashing, ahead of the next block. Not built. |
| Execution in the client, on `GetRecords` | Python has no runtime, and proposals are not readable. Not built. |
| Execution on a shard | It scales with the shards, but needs routing and retries, and takes the cores that bound throughput. Not built. |
| **Execution on the coordinator, on values read from the replicas** | Chosen: one query without proofs, under the existing limits of queries. |

Sequential execution alone would show a replacement with an equal nonce as stale, so a request can ask for independent checks.

## Cost

`python/benchmarks/measure_checks.py` ran on a development build, with all nodes and both clients on 4 cores of a shared
machine, so these figures are only indicative. The median call took 3.1 ms for 1 payment, 4.8 ms for 100 and 15.7 ms for 1,024.

| blocks of 5,000 transfers | p50 in each run, ms | p99, ms | checked payments a second |
|---|---|---|---|
| alone | 37, 34, 46 | 43, 40, 68 | 0 |
| beside 8 threads of checks at niceness 19 | 41, 44, 53 | 62, 58, 67 | 88,000, 77,000, 53,000 |

Checks first ran at the niceness of a shard's signature threads, 15. In two runs with the default account count, p50 then rose
from 41 to 56 ms. The effect with the coordinator on its own host was not measured.

## Custom runtimes

A result carries the names of the failure statuses that occur in it. Fetching the names once was rejected for Python, because
the feed works without a coordinator. They are a list, not a protobuf map, because the feed's fragments need a stable encoding.

A runtime could test `find_slot` and return its own status, but it would have to buffer its writes to undo them.
`keep_changes` clears the undo log instead, which costs the ledger nothing.
