# A subscriber stayed on a slow replica until its next block had expired

**Found by.** A model-run test of the clients.

**Symptom.** The path to one of three replicas slowed to 6 Mbit/s under a feed of 16 Mbit/s. After two minutes the stream ended with `not_retained`.

**Cause.** The clients changed the replica only after an error or 20 empty answers.

**Fix.** `GetChanges` returns the committed height. A subscriber that stays over 4 blocks below a peer's for 2 s measures its wait for each block, tries the other replicas that answer, and keeps the fastest. A measurement expires after 5 s, and each later one after 5 s more, up to a minute: with a fixed minute, one stall excluded a fast replica.

**Rejected.** Rotating while the lag grows. One slow host makes every partition lag, so all would rotate, and one would always be on that host.

**Tests.** `subscriber_with_a_backlog_leaves_a_slow_replica`, in Rust and Python. Only the Python test requires the change within the first 50 of 200 blocks, because it can lift the selection timeout of 1 s.

**Cost.** At each expiry, a lagging subscriber spends 2 to 4 s for each partition on a slow replica, or 1 s on a silent one.
