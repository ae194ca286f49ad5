# Slow routes to two replicas of a partition delay a block

**Found by** the simulator: seed 54002318 at `a83484bb`, with 21 lasting link faults among 10 nodes, missed the cadence of 300 ms. **It is open.**

**How it showed.** Only replica 2 of partition 0 staged block 9.

- Replica 0 had the output, but did not know the attempt. Its frames to the leader were dropped, so the leader moved its heartbeats to a relay, shard 0, whose link to that replica has 100 kbit/s.
  They stayed on that route for 1.3 s, until the run ended, and their delay grew to 790 ms.
- Replica 1 knew the attempt, but lacked the output. The direct frames of shard 1 were dropped, most relays were slow or broken too, and the shard found no working one in 285 ms.

**Cause.** Not isolated further. A link compares routes when its channel is silent, and probably does so too rarely while a slow route keeps delivering.

**Age.** A scenario with the seed's drops, delays and lowest rate misses the cadence in 341 of 600 seeds at `36d0cf22`, and in 347 of 600 after `a83484bb`. The changes between them did not cause it.
The traces of that scenario were not compared with the seed's.

**Not tried.** Comparing routes by the age of the oldest unacknowledged control payload. That changes the probes of every loaded link, so it needs a sweep of seeds and a measurement under overload.

**Test.** `blocks_commit_in_time_if_most_routes_to_two_replicas_are_slow` is expected to fail, and bounds the delay at 1.5 s.
