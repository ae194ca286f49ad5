# A distant subscriber read the partitions in turn

**Found by.** A model-run test of the feed.

**Symptom.** At a round-trip time of 600 ms, a Python subscriber with a backlog was slower than the chain. With 8 partitions, its first block took 40 s on a busy host.

**Cause.** An answer and its check take two round trips. Python paid them for each partition in turn. Rust did too, once the partitions' answers ended at different heights.

**Fix.** When one partition has no block left, each other one with a backlog reads one answer ahead at the same time. Every answer gets the same check as before. A failed read-ahead only changes the replica.

**Tests.** `partitions_share_the_round_trips_of_a_backlog`, in both clients.

**Cost.** A subscriber holds up to two answers of each partition. Python uses a thread for each partition while it reads a backlog.

**What remained.** The first case then read its 100 blocks at 6.9 blocks/s, instead of 2.0. The answers still have to grow, so blocks 2 to 30 take 8.6 s, about the chain's 8.7 s, and longer on an overloaded host. Keeping one replica while the answers grow showed no consistent gain on that host, and was undone. Subtracting the round trip from an answer's time was not tried: a proxy that forwards in bursts would then cause oversized requests.

**Closed by** the [history id](histories-in-clients.md), which removed the second round trip of each answer. Blocks 2 to 30 took
4.8, 5.1 and 5.2 s on an overloaded host. `test_distant_subscriber_needs_fewer_round_trips_than_the_cadence_allows` counts the calls.
