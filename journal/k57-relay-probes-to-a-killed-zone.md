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
