# F123: unread responses and held runs were not counted

**Found by** a model-run stress test. A paused feed reader took a replica to 822 MiB of 640, and a shard with 8 live and 8 refused proposals had 999 MiB while it reported 448.

**Cause.** Each client could leave 1 GiB of responses unread, whatever the setting. The shard evicted the oldest runs of a height, whose attempts kept them allocated.

**Fix.** Responses and the cache of fragments reserve from the [pool](memory-pool.md). All responses get half of it, and a client that has an unread one leaves half of that to the others. The shard evicts only runs without an attempt.

**Wrong guess.** The first fix took a run for unused once no attempt had its verdicts, and the shard still had 743 MiB: a slice had dropped those and kept the transactions. It now holds the run until its attempt ends.

**Tests.** `unread_responses_of_all_clients_are_bounded_by_the_pool_or_one_for_each`, which replaces the test of the constant bound, and `runs_that_attempts_hold_count_against_the_limit`.

**Cost.** Concurrent calls for large blocks get `busy` sooner.
