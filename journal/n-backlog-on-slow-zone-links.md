# A backlog on slow links between zones nearly stops commits

- **Open.** Found by a tester on real processes. `71430b70` has it too. No fix has been tried.
- **Symptom.** Three zones have one link each, which slows to 4 Mbit/s in both directions with a queue of 400 kB. `kiroa submit` schedules a block of 1 MB every 600 ms. In 36 s, 0 to 2 blocks commit (`71430b70`: the same), against 5 to 7 with `--max-pending 1`. At 100 Mbit/s the backlog drains, with the reference's results.
- **Cause.** Not established. The client's uploads of later blocks share those links, and may displace the lowest block's messages despite [the order among nodes](lowest-block-waits-behind-sent-bytes.md). With or without a backlog, the client also reports the running leader as lost, about every 22 ms, and the leader can change several times.
- **Test.** `tests/known_issues/scripts/preloading/backlog_on_slow_zone_links_stalls_commits.py`: 3 of 3 runs; its control 0 of 2.
