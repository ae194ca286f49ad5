# Copies and hedges took the rate of a slow bulk link

**Found by** sweeps of simulator seeds: 57008595, 58005346, 58024481 and 58037231 committed no block for 30 s while the bulk links carried 24 kbit/s.

**Causes.** Two kinds of repetition bypassed the [congestion window](lowest-block-waits-behind-sent-bytes.md). A count of the transmitted bytes by link and kind showed both.

- A node that has seen late frames [copies each small message](eager-hedging.md) to the bulk connection. In 58037231 the copies of heartbeats offered 57 kB/s to a link of 3 kB/s,
  so its queue was always full and most runs were lost.
- A link could lose hedges of 64 KiB before it stopped making them. Such a link needs 21 s for that, and each hedge also occupies the relay's link to the peer.

**Fix.** Copies take 1/32 of the bulk connection's measured rate, and stop while one of its payloads has been in flight for 500 ms. The debt of lost hedges is also bounded by the congestion window.
A link has no measured rate or window until a payload has queued for 500 ms, and a window under 64 KiB means about 1 Mbit/s.

| scenario, with other random draws | limit | failed before | with the bound on copies | with both |
|---|---|---|---|---|
| 58005346 | 30 s | 6 of 30 | 0 of 30 | not run |
| 58037231 | 30 s | 2 of 30 | 0 of 30 | not run |
| 57008595 | 20 s | not run | 9 of 40 | 0 of 40 |
| that of the last test below | 20 s | 39 of 100 | 39 of 100 | 6 of 100 |

**Tests.** `copies_of_small_messages_take_a_small_share_of_a_slow_bulk_connection`, `copies_of_small_messages_stop_while_a_payload_is_queued_on_an_unmeasured_link`, and
`lowest_block_commits_although_every_relay_is_as_slow_as_the_links_of_the_shards`, which allows 20 s without a commit in 12 of 80 seeds.

**Wrong guess.** That large heartbeats are bulk messages. They always use the control connection, and only their copies do not. The expected failure that was named after them had no copy at all.

**No gain.** Returning every lost payload to the queue of a slow link, dropping a message that equals one in flight on an unmeasured link, closing the window while a payload is 1 s old, and bounding it at 1 s of the rate.

**Remains.** One of those 80 seeds still has 30 s without a commit. A run of a later block takes up to 3 s and is not interrupted, so each step of the lowest block waits for one or two,
and the leader retries it after 4 s.

**Cost.** On a slow bulk link, a late small message waits for a probe. A link under 1 Mbit/s that has lost hedges tries a relay less often.
