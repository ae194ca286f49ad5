# K16, K19: five seeds that missed the cadence

- **Found by** the simulator. The causes are model-labelled, and each case is a scenario in `slow_paths/cadence.rs`.

| seed | cause | state |
|---|---|---|
| 52000717 at `f2412e7`, 9004106 at `d1c0908` | Heartbeats, programs and statuses queued on a link of 100 kbit/s although a relay was fast. The control channel left it, but its empty return probe passed the idle link, so it came back. | Fixed. |
| 52009250 at `f2412e7` | Shards with slow paths kept their work, and the slow leader was replaced late. | Its faults pass 500 timings, but the scenario also passes without the fixes of this page and of the [path probes](n-late-block-looks-like-load.md). |
| 7024802 at `d1c0908` | The leader's only route to the only usable shard has 500 kbit/s. Each block takes up to 160 ms, and they do not overlap. | Open; 8 of 400 timings fail. |
| 7036583 at `d1c0908` | The leader has 2 Mbit/s, and forwards the runs of a burst of proposals. | Open; 25 of 400 timings fail. |

- **Fix.** The return probe of the control channel has the size of the largest control message, as that of the bulk
  channel already had padding. With the faults of 52000717, failures fell from 86 of 301 timings to none.
- **Tests.** `small_messages_do_not_return_to_a_link_with_a_low_rate` and `statuses_bypass_a_link_with_a_low_rate` fail
  without it. The two open cases are expected to fail. In both the leader keeps its role, and a stricter rule for replacing it
  has deposed healthy leaders before.
- **Cost.** Each return probe of a relayed link has 4 KiB, once a second for a lasting fault.
- **Failed attempt.** Ignoring the peer's lag when a relay answers on time only halved the failures, and was dropped.
