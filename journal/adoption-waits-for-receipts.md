# An adoption waited 50 ms for receipts

- **Found by** seed 111 of `leader_that_is_slow_only_under_its_heartbeats_is_replaced_in_time`, after unrelated messages had changed its course.
- **Symptom.** Every replica had synced the new epoch's record 4 ms after the election, but the leader became active only after 53 ms.
- **Cause.** A replica sends a block's receipts once, and had sent them to the previous leader. The successor noticed their absence only when it tried to commit the
  adopted block, and asked for them in the next heartbeat round. Every takeover with a logged but uncommitted block paid that round.
- **Fix.** The first heartbeat of an adoption asks for the receipts of its prefix.
- **Result.** In that seed the leader is active after 4 ms.
- **Cost.** None.

## The standby's rounds

That seed still missed its limit. A standby judges the leader only when an input arrives, and its inputs are its rounds, 50 ms apart. So it acted up to 50 ms after the timeout for a slow leader
had passed. While the leader is slow, its rounds are now 20 ms apart, and the seed passes.

Before that change, 3 of 2,400 seeds of the scenario failed, so its 500 can still meet one after any change of the messages. In seed 569 no standby took over. Pacing the leader's updates by its lag, and a shorter timeout,
each left 1 failure in 720 seeds instead of 2. Neither was kept: the first delays blocks on hosts that steal time, and the second deposes more healthy leaders.
