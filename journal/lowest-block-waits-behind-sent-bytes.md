# The lowest block waited behind bytes that a slow link had already sent

**Found by** the simulator's backlog phase. Of 10,000 seeds at `36d0cf22`, five with bulk links of 24 kbit/s committed nothing for 30 s.

| seed | what filled the links in its last 25 s |
|---|---|
| 51001789 | 3,123 forwarded runs from a client that resubmitted 40 blocks every 345 ms. The coordinator had 144 kB pending, or 48 s of one link. |
| 51000206 | Forwarded runs too. The assignment of the lowest block had not arrived after 12 s. |
| 51003279 | The coordinator's messages, with 17 kB pending. Two slices lacked their programs for 14 s. |
| 51003071 | About 4,600 path probes, and the keys and buckets that fill caches. Each shard had 32 to 52 kB pending. |
| 51003920 | The keys of preloaded batches, and the reads of retried attempts. A shard had up to 161 kB pending. |

**Cause.** [F120](f120-overload-feeds-itself.md) drops obsolete messages from a link's queue, but a link sent 4 MiB before anything waited there. On a slow link the
queue was thus empty, and the order was that of arrival. Later blocks, repetitions and messages that only fill a cache all preceded the lowest block. The leader then
took the missing assignment for a lost one, and its backups and retries joined the same line.

**Fix.**

- A bulk channel keeps in flight what it delivers in 500 ms beyond its base delay (`link/congestion.rs`). The window has no limit until a payload has queued for that long,
  so a fast link behaves as before. Latency and a pause of the peer count as base delay.
- The queue is ordered by height (`link/priority.rs`). Messages that only fill a cache or probe a path come last, and expire after 1 s.
- A message is dropped if an equal one waits, or is in flight on a congested link. There a lost message returns to the queue, unless it is obsolete.
- Probes take at most 2% of a link's measured rate for each route. Their backoff restarted with each acknowledgement, so they had taken a quarter of it.
- A transfer counts as advancing for as long as its frame needs at the measured rate.
- Under congestion, a host that lacks its assignment or run gets no backup or retry while the leader's link still holds a message of that block. A sole usable shard can show congestion.
- On a busy link, the coordinator forwards no run that the accepted block of its height cannot list.

**Results.** The backlog phase alone, at 24 kbit/s with a window of 40, on the first such seeds from 53000000. The limit on the time between commits was lowered to show more failures.
Each row includes those above it, except that the third replaces the second.

| build | limit | failed | frames lost in full queues | resent bytes |
|---|---|---|---|---|
| `36d0cf22` | 20 s | 7 of 100 | 1,395 a seed | 714 kB a seed |
| a window for all but the lowest height, and the queue's rules | 20 s | 2 of 100 | 228 | 111 kB |
| the window for every height | 15 s | 8 of 200 | 550 | 115 kB |
| the leader's rule, and the time of a frame | 15 s | 9 of 200 | 526 | 115 kB |
| the rate from delivered bytes, losses as a signal, and the bound on probes | 15 s | 3 of 200 | 96 | 100 kB |
| a sole shard | 22 s | 1 of 400 | 80 | 102 kB |

The last failure was a block behind its own resubmissions, each cut differently, which led to the rule for forwarded runs. The largest drawn block alone needs about 9 s on one such link.

**A second round.** The messages that precede the ordering then showed three more causes.

- Relayed optional messages kept a queue of 2 to 3 s on a shared link, which each sender took for base delay. A slow link that has just been late now drops them at once.
- The runs of later blocks counted as transfers of the lowest one, so it got neither its missing run nor a retry (seed 53017221).
- An assignment counted as under way only after its link's next acknowledgement. It now does for 4 s under congestion, which took the retries of 30 runs from 545 to 301.

The test with resubmitted runs first allowed 15 s between commits. That was wrong: its chain plans the lowest block only after the summaries of its descendants, and 3 of 72 seeds
exceeded it, though none 22 s. It now has the 30 s of every seed, which 2 of its 12 seeds exceed without the fixes.

**Not fixed.** With 200 kbit/s for all connections of each replica, commits still stop, because [heartbeats fill the link](heartbeats-fill-a-slow-link.md).

**Rejected.** Exempting the lowest height from the window: its retries and copies then overflowed the link, and could not be dropped. Deferring the comparison of routes on a
slow link: the channel would stay on it although a relay is fast.

**Wrong guesses.** The rate was first the bytes in flight over the delivery time. That counts lost bytes too, so a burst of 200 kB into a queue of 9 kB opened the window
again. The gaps that losses leave between deliveries also passed for base delay.

**Tests.** `lowest_block_commits_while_resubmitted_runs_saturate_the_links_of_the_shards`, `lowest_block_commits_while_preloaded_keys_saturate_the_links_of_the_replicas`, and those of
`tests/link/congestion.rs`, `link/congestion.rs` and `bottlenecks.rs`.

**Limits.** The first burst on a link that has just become slow still has up to 4 MiB. A large message that has begun is not interrupted.
