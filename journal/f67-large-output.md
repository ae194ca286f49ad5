# F67: a block with a very large output

**Found by** a model-run test of the libraries.

**How it showed.** A custom runtime's block that changes 291 MB of one partition was neither committed nor refused, or never reached a lagging replica. One of 146 MB stopped the feed.

**Cause.** Nothing bounded a block's accesses below 2^26, but the link silently dropped a message above 256 MiB, a replica an output above 1 GiB, and the clients an answer above 130 MiB. Which block hung depended on the layout.

**Fix.** A block may declare 2^24 accesses. Each summary states its slice's exact count, so the coordinator gives the same verdict for any slices. Every bound on one message or one attempt now derives from that limit, and is about 2 GiB; the link already sent such messages in fragments. A full queue keeps all messages of its oldest attempt, since they could otherwise displace each other at every retry. A message above the bound is logged.

**Rejected.** A limit that fits 256 MiB, 2.7 million accesses, would refuse blocks that earlier builds committed on a few partitions. A limit on the changed bytes is known only after execution, when replicas may have logged a part.

**Tests.** `crates/node/tests/api/large_blocks.rs`, and one unit test for each buffer. With 2^24 distinct keys, 1.6 GB, the first of those tests passed once in 142 s on a busy machine, with 22 GB for five nodes and the client.

**Cost.** A block of 2^24 to 2^26 accesses, which a large layout could commit, is now refused. The chain planner's window still holds only 2^27 accesses, which a long backlog of a compact runtime's blocks with over 4 million each could exceed; that was not tried.
