# Queries preceded blocks on a slow link (partly fixed)

**Found by** the simulator's backlog phase, [with the same issue on disks](queries-starve-blocks-on-a-slow-disk.md).

**Cause.** A bulk message without a height left first. Large queries and their replies thus preceded the messages of blocks, and shared the first rank with the statuses that carry receipts. They never expired.
The estimate of a message's size also omitted a query's keys and values, so up to 256 KiB of them went on the control connection, ahead of heartbeats. The first version of the test passed without the fix for that reason.

**Fix.** Large ones use the bulk connection. They leave after the messages of blocks, expire after 1 s in the queue, and a full queue drops them before those. The coordinator repeats a question until its timeout.

**Test.** `queries_use_only_the_spare_rate_of_a_link`.

**Cost.** While other bulk messages fill a link, its large queries time out.

**Remains.** The order applies within one link. Small queries, those that a client sends straight to a replica, and those on another link of the same host share its interface as TCP decides.
`blocks_keep_their_speed_beside_small_queries_on_slow_links_of_the_replicas` is the expected failure. With replicas at 2 Mbit/s, about 125 blocks commit in 12 s without queries, 59 with 200 a second, and at most 6 with 500.
