# Overlapping a large block's upload with its verification

**Problem.** In the production layout, the last shard had its run of a whole block of 300,000 transactions after 68 ms, and
had verified it after 132 ms. Sixteen runs of 3.3 MB share the client's link and arrive together, so the shards were idle during the
upload, and the link during the verification.

| option | result |
|---|---|
| a shard verifies the prefix of an arriving run | Not built: the run's digest, its store and its summary all need the whole run, and a late upload would still be repeated whole. |
| several runs for each shard, each started when that shard acknowledges the previous one | Rejected: with 1% of uploads late, half of the blocks have one, and it would delay three more runs. |
| several runs for each shard, started in block order whenever any upload ends (chosen) | Only the cut and the client's queue change. It costs four times the slices and their messages. |

**Questions for separate machines.** One machine has no link, so it shows only the cost. Which `coordinator.max_run_bytes` gives
the lowest latency in the production layout, how far is the upload from the link's rate, and which stage is the longest after it?

**Result.** One run of 30 peak blocks in the production layout, in ms for the last node. The first row is from other machines and has
the old planner, so the rows do not isolate this change.

| build | first shard has a run | assigned | summarized | verified | p50 |
|---|---|---|---|---|---|
| `3e42cad`, 16 runs | | 68 | 86 | 132 | 241 |
| `e0173cc`, 64 runs | 14 | 65 | 70 | 102 | 180 |

The upload itself is no faster. Verification ends 37 ms after it instead of 64, but the expectation was 16, the time of one run; why
the shards fall behind was not established. The manifest arrives after 6 ms, so hashing still precedes the upload.

The other questions are open. The cluster's budget was spent while it stood idle, before the runs with other values of `max_run_bytes`, with
another window and without compression. The output of a test of the link's plain rate was not kept.
