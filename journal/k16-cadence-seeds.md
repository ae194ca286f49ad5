# K16, K19: seeds that missed the cadence

- **Found by** the simulator. The causes are model-labelled, and each case is a scenario in `slow_paths/cadence.rs`.

| seed | cause | state |
|---|---|---|
| 52000717 at `f2412e7`, 9004106 at `d1c0908` | Heartbeats, programs and statuses queued on a link of 100 kbit/s although a relay was fast. The control channel left it, but its empty return probe passed the idle link, so it came back. | Fixed. |
| 52009250 at `f2412e7` | Heartbeats leave a link of 100 kbit/s for a relay of 500 kbit/s, and return when that relay has a queue. Reads then wait for them. | Open; 2 of 600 timings fail. |
| 50004920 at `37e8d8c` | A needed replica's statuses queue on a link of 100 kbit/s. Each comparison tries two relays, few of which work, and comparisons back off. | Open; the fix lowered its failures from 84 to 50 of 301 timings. |
| 7024802 at `d1c0908` | The leader's only route to the only usable shard has 500 kbit/s. Each block takes up to 160 ms, and they do not overlap. | Open; 8 of 400 timings fail. |
| 7036583 at `d1c0908` | The leader has 2 Mbit/s, and forwards the runs of a burst of proposals. | Open; 25 of 400 timings fail. |
| 63040889 at `fc40054` | The leader has 2 Mbit/s. After an evicted batch, four blocks arrive at once. Each change of the live attempts goes to every replica, and the 90 heartbeats of those 300 ms delay assignments and programs by up to 50 ms each. | Open; 7 of the first 112 timings fail. |
| 67008011 at `b3218b2` | The leader has 2 Mbit/s and forwards the runs of a burst of 20 blocks. The assignments of the late block arrive after up to 309 ms, and two of four shards are 16 times slower. | Open, as a case of 7036583 and its scenario. 14 of 40 timings fail; without the rate limit the seed passes, and 1 of 40 fails. None stalls. |
| 72012695 at `268df08` | A shard of 100 kbit/s stays in the placement. It holds a slice of a proposal whose first backup is a paused shard, and the block gets a new attempt only after 860 ms. | Open: `slow_shard_with_a_paused_backup_delays_no_block`. The seed passes at a limit of 1 s or without the rate limit, as do 40 other timings. |

A further open case is in the same file. If four shards all drop each other's data but pass probes, blocks find the pairs one
retry at a time.

- **Fix.** The return probe of the control channel has the size of the largest control message, as that of the bulk
  channel already had padding. With the faults of 52000717, failures fell from 86 of 301 timings to none.
- **Tests.** `small_messages_do_not_return_to_a_link_with_a_low_rate` and `statuses_bypass_a_link_with_a_low_rate` fail
  without it. The open cases are expected to fail. In the last four the leader keeps its role, and a stricter rule for replacing it
  has deposed healthy leaders before.
- **Cost.** Each return probe of a relayed link has 4 KiB, once a second for a lasting fault.
- **Failed attempts.** Ignoring the peer's lag when a relay answers on time only halved the failures of 52000717, and was
  dropped. Returning after a late probe only if the relay takes twice as long left 52009250 at 4 of 1,200 timings, against 3.

A sweep of 30,000 further seeds at `49d2103` had two failures, both of the cadence. They have no scenario, and
pass at `fc40054`, whose timings differ. In 61015906 a shard whose only relay adds 100 ms kept its work. In 61008776, with 85 nodes and over a thousand link faults,
a block executed in 22 ms and its commit was late; the cause is not established.
