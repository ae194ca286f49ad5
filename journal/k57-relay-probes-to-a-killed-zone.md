# K57: a killed zone caused endless relay probes

**Found by** an independent check; a model-run test at the limits of load found the cause.

**How it showed.** With 49 of 146 nodes killed, the leader received 17,600 frames a second instead of 2,000, without end. With the same nodes paused, it did not.

**Cause.** A reset connection starts a comparison of routes, even on an idle link. It was repeated every 250 ms, each time through a coordinator, by every live node for every dead one.

**Fix.** While no message waits for the peer, the interval between comparisons equals the age of the outage, up to 30 s. Any frame from the peer resets it. Direct probes
keep their 250 ms, so a restarted peer is noticed as soon as before, and those of all idle links share one wakeup.

**Rejected.** No relay probes at all on an idle link: a peer that returns behind a cut link would stay unreachable, and so would never get a message.

**Result.** The leader receives 0.8 times the frames of the healthy cluster.

**Test.** `idle_link_to_a_killed_peer_soon_spares_the_relays_and_still_finds_a_relayed_route`.

**Cost.** A silent peer that returns only through a relay is noticed after up to the length of its outage, and at most 30 s.

## Under load

**How it showed.** With blocks flowing, a killed zone still gave the leader 9 times its usual frames.

**Cause.** Each block leaves outputs for every dead replica in every shard's link for 1 s, so those links were never idle. Each probed through a coordinator every 250 ms.

**Fix.** Once an outage is 1 s old, the interval between probes through a coordinator is half of its age, whether or not messages wait. The probe through another relay keeps its
250 ms, because those probes spread over all nodes. In the test, the coordinator relays fewer bytes in the 18 s from the tenth second on than in the first 0.9 s. The cluster of 146 nodes was not measured again.

**Test.** `busy_link_to_a_killed_peer_soon_spares_the_coordinator_and_still_finds_a_route_through_it`.

**Cost.** A silent peer that returns, and that only a coordinator reaches, is noticed after up to half of its outage.
