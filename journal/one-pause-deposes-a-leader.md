# One pause of 150 ms deposed a healthy leader

**Found by** the simulator, during the work on [zone takeovers](zone-takeover.md), in 5 of 8 seeds of a scenario that was not kept.

**How it showed.** With 1 ms between nodes, it no longer occurred in about 500 runs with several layouts, intervals and offsets. With 5 ms it did in 2 of 150, with the cause "the leader is slow".

**Cause.** The round after a pause reports it as latency, and a standby replaces a very slow leader after two intervals. One sample should last for one. But an extra round up to 37 ms later is no sample, and
postponed the next round by a whole interval. The report then stood for 87 ms, and the standby's polls added the rest.

**Fix.** While a leader's last round alone raises its latency, its next round is due one interval after that sample, whatever extra rounds come between. None of the 150 seeds has an election now.

**Tests.** `pause_raises_the_reported_latency_for_one_interval_whenever_an_extra_round_follows`. `leader_stays_after_one_pause_that_is_shorter_than_its_lease` covers the whole cluster, and passed before too.

**Wrong guess.** That the standby's polls every 20 ms had removed most cases. Without them, only 1 of 80 runs had an election, so the first rate remains unexplained.

**Cost.** At most one further round after a slow one.
