# Checking transactions without a block

**Problem.** A wallet's estimate was a proposal. It needed admin credentials, and 16 of them made consensus's own proposal `busy`.

| option | verdict |
|---|---|
| A separate pool of proposals | Each still takes shards, staging and hashing, ahead of the next block. Not built. |
| Execution in the client, on `GetRecords` | Python has no runtime, and proposals are not readable. Not built. |
| Execution on a shard | It scales with the shards, but needs routing and retries, and takes the cores that bound throughput. Not built. |
| **Execution on the coordinator, on values read from the replicas** | Chosen: one query without proofs, under the existing limits of queries. |

Sequential execution alone would show a replacement with an equal nonce as stale, so a request can ask for independent checks.

## Custom runtimes

A result carries the names of the failure statuses that occur in it. Fetching the names once was rejected for Python, because
the feed works without a coordinator. They are a list, not a protobuf map, because the feed's fragments need a stable encoding.

A runtime could test `find_slot` and return its own status, but it would have to buffer its writes to undo them.
`keep_changes` clears the undo log instead, which costs the ledger nothing.
