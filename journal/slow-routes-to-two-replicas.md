# Slow routes to two replicas of a partition delayed a block

**Found by** the simulator: seed 54002318 at `a83484bb`, with 21 lasting link faults among 10 nodes, missed the cadence of 300 ms. A scenario with its faults failed in 341 of 600 seeds at `36d0cf22`.

**How it showed.** Shard 1 has no route below 500 ms to replica 1, so blocks need replica 0. That replica's frames to the leader are dropped. The leader's heartbeats stayed on a relay of 100 kbit/s,
and their delay grew to 790 ms, although shard 1 would have relayed them in 25 ms.

**Causes and fixes.** All three concern only a link that already uses a relay.

| cause | fix | failing seeds |
|---|---|---|
| | | 47 of 100 |
| Only peers with a direct link were relays. The leader reaches shard 1 through a relay, because its direct route takes 25 ms. | A comparison also probes up to four such peers. | 3 of 48 |
| An idle relay with a low rate answers an empty probe first, so the link left shard 1 again. | Those comparisons pad their relayed probes to the size of a control message. | 1 of 300 |
| The lateness of the relay counted as the peer's lag, and added up to 250 ms to the time that this relay had to answer. | Only the node's own lag extends that time. | 1 of 290 |

The last fix alone left 25 of 48, and with the first 1 of 48. Beside both others it has no measured gain.

**Still open.** In seed 289 the link returns to the slow relay and stays for 750 ms. The probable cause, not verified, is the empty probe that each comparison sends on the bulk channel's route.

**Wrong guess.** That the link compared routes too rarely while a slow one kept delivering.

**Tests.** `link_leaves_a_relay_with_a_low_rate_in_nearly_all_runs`. `blocks_commit_in_time_if_most_routes_to_two_replicas_are_slow` is expected to fail, and bounds the delay at 1.5 s.

**Cost.** A comparison of a relayed link sends up to six probes of 4 KiB instead of two empty ones. It does not if the node's own timers are late, or if the peer is unreachable.
