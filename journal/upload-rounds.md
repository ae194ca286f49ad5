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
