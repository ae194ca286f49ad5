# A backlog on slow links between zones nearly stopped commits (partly fixed)

**Found by** a model-run test on real processes. `71430b70` has it too.

**How it showed.** Three zones have one link each, which slows to 4 Mbit/s in both directions with a queue of 400 kB. `kiroa submit` schedules a block of 1 MB every 600 ms.
In 36 s, 0 to 2 blocks committed, against 4 to 7 with `--max-pending 1`. The client reported the running leader as lost, and elections followed.

**Causes,** from the logs and the queues' counters.

1. The client's window of 8 MiB is 6 s of those links, and it refilled with each acknowledgement. Later blocks thus took the links from the nodes' messages for the lowest one.
2. Uploads add up to 800 ms to each hop, so the client's polls exceeded 250 ms.
3. The queues drain between blocks and fill at once. A link's mean round trip had then fallen again, so peers became unreachable at each burst. Their slices got free backups, all on one shard,
   whose runs and outputs lengthened the queues.

**Fix.**

- Once an upload has advanced for 500 ms, the blocks above the lowest pending one hold only what the link delivers in that time, and at least one block (`sender/congestion.rs`).
  Each commit within 1 s raises the bound by its bytes. Above 8 MiB a second there is no bound.
- On such a link, a requested run waits for the uploads of lower blocks, and the leader's silence timeout grows by the age of the slowest upload, up to 5 s.
- A link remembers a standing queue for 8 s, and waits four times its delay, up to 4 s, before the peer is unreachable (`QueueDelay`). Only a late frame that left after another late
  acknowledgement counts, so a paused peer leaves no such evidence.

**Results,** in blocks, on three cores of a busy machine. Each row includes those above it.

| build | backlog | `--max-pending 1` |
|---|---|---|
| before | 1 | 5 to 7 |
| a bound of 1 s at the peak rate, and the leader's timeout | 3, 4, 5, 7 | |
| `QueueDelay` | 2, 3, 4, 5 | 4, 5, 6 |
| a bound of 500 ms at the mean rate, and the order of requested runs | 3, 4, 4, 5, 5, 5, 9, 9 | |

`QueueDelay` shows no gain in these counts. In the two logs that were read, it ended the changes of reachability within 4 to 17 s of the onset; before, they continued throughout.

**Wrong guess.** The rate was first the peak of the 200 ms samples. One acknowledgement after a repaired loss covers several samples' bytes, so four blocks were still in flight.

**Tests.** `slow_uploads_bound_the_later_blocks_until_commits_are_prompt`, `requested_run_waits_only_for_timely_uploads_that_its_block_needs` and
`silence_after_a_recent_queue_is_no_failure_but_after_a_pause_it_is`.

**Cost.** For 8 s after a standing queue of over 250 ms, a silent peer is unreachable after up to 4 s. A reset connection counts at once, as before.

**Remains.** The first slow block takes 5 to 25 s, with or without a backlog. A sudden delay looks like a failure, so it gets backups and often an election. The senders also still use the old rate,
overflow the queues, and some TCP connections then pause for over 5 s. A leader whose zone has the longest queue is replaced as slow.
`tests/known_issues/scripts/preloading/backlog_on_slow_zone_links_stalls_commits.py` requires 4 blocks, and still failed in 1 of 8 runs.
