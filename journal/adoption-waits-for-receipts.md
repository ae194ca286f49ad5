# An adoption waited 50 ms for receipts

- **Found by** seed 111 of `leader_that_is_slow_only_under_its_heartbeats_is_replaced_in_time`, after unrelated messages had changed its course.
- **Symptom.** Every replica had synced the new epoch's record 4 ms after the election, but the leader became active only after 53 ms.
- **Cause.** A replica sends a block's receipts once, and had sent them to the previous leader. The successor noticed their absence only when it tried to commit the
  adopted block, and asked for them in the next heartbeat round. Every takeover with a logged but uncommitted block paid that round.
- **Fix.** The first heartbeat of an adoption asks for the receipts of its prefix.
- **Result.** In that seed the leader is active after 4 ms.
- **Cost.** None.
