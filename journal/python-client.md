# The Python client

## Following the leader

A paused coordinator closes no connection, so a blocking gRPC call to it would wait for the whole timeout.
One thread for each coordinator polls the others while a call is pending, and cancels the call when one
leads a higher epoch. Only a call made through `future()` can be cancelled: 200 `GetStatus` calls took
280 ms of CPU that way and 92 ms as blocking calls. A second, blocking path for clusters with one
coordinator would save that 1 ms a call; it was not built.

## grpcio 1.76 does not reconnect

The lower bound of grpcio began as 1.76, the version that generates the stubs. With exactly that version,
the test of a result stream across a coordinator restart hung in about one run in seven: the channel
reported "Connection refused" until the timeout while `kiroa status` got answers. A script that restarts the
coordinator 30 times gave:

| grpcio | change | runs that hung |
|---|---|---|
| 1.76.0 | none | 3 of 3 |
| 1.76.0 | `GRPC_ENABLE_FORK_SUPPORT=0` (the first guess, as the tests start processes) | 3 of 3 |
| 1.76.0 | the default reconnect backoff | 3 of 3 |
| 1.76.0 | a subchannel pool for each channel | 3 of 3 |
| 1.80.1 | none | 0 of 3 |
| 1.86.1 | none | 0 of 9 |

The cause inside gRPC was not found, and the versions between were not tried. The lower bound is now 1.80.1,
and a test restarts the coordinator 15 times.

## Speed

`python/benchmarks/measure_client.py`, with CPython 3.11, grpcio 1.86.1, a release cluster of 1 million
accounts and 4 shards, on a 32-core machine that other builds saturated. The first and the present version
ran alternately, three times each. The figures are the client's CPU time in ms. The unchanged rows show the
noise.

| operation | first version | present version |
|---|---|---|
| query and verify 1 record | 2.4, 2.3, 2.4 | 1.6, 2.2, 2.2 |
| query and verify 1,024 records | 53, 49, 53 | 32, 36, 36 |
| query and verify 20,000 records | 858, 942, 1,039 | 607, 628, 693 |
| build and submit a block of 1 | 6.2, 6.4, 6.4 | 5.7, 6.3, 6.2 |
| build and submit a block of 20,000 | 36, 31, 36 | 24, 26, 22 |
| build and submit a block of 200,000 | 401, 367, 374 | 287, 263, 237 |
| list 20,000 statuses | 9.8, 11.9, 14.6 | 0.4, 0.2, 0.5 |
| sign 20,000 payments (unchanged) | 622, 561, 691 | 719, 745, 675 |
| stream 700 results (unchanged) | 332, 239, 272 | 243, 294, 218 |

Each change affects its own rows:

- **Proofs** were the largest avoidable cost: each path was hashed up to the root. Now the records are
  verified in key order, and each path only up to the node that it shares with the previous one. The siblings
  above that node are compared instead, so each returned proof is still valid by itself. Verification alone,
  on a state of about 100,000 records: 30 to 11 ms for 1,024 keys, and 489 to 176 ms for 20,000.
- **Serialization.** protobuf took 14 ms to build and serialize the request of a 3.5 MB block (10 ms when
  the field was assigned instead of passed to the constructor), while joining the block's bytes took 0.1 ms.
  The client now writes the two field prefixes itself.
- **Statuses** come from a list instead of a call of the enum.

Signing is mostly libsodium: 27 µs of 35 µs a payment. `cryptography` took 39 µs for the signature alone, so
the package uses PyNaCl.

## Parsing the feed

A peak block changes about 220,000 records, and a subscriber took 205 to 386 ms for it. CPU time in ms for such a block, the best of
five on a busy machine:

| parser | ms |
|---|---|
| a generator, as before | 256 |
| one loop that fills the dictionary | 187 |
| `re.split` with one alternative for each length, in ascending order | 213 |
| the same with the usual lengths first (chosen) | 134 |
| only building the dictionary from existing keys | 45 |

Each record needs two `bytes` objects and a dictionary entry, so Rust's time would take an extension module or another type than `dict`.
