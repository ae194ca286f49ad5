# The feed accepted an answer without asking running peers

**Found by.** A model-run review of the feed, and a test that failed on overloaded cores.

**Symptom.** A subscriber got a given-up block although a current replica was reachable.

**Cause.** The check of an answer waited among the queries, so a busy peer passed as a failed one. After silent peers, the clients skipped the check for 20 s, also once the peers had returned. The suspicion that this pause outlasted a change of replica was wrong. The client's timeout and, in Rust, the 3 s of a connection attempt also cut the wait of 5 s short. A first fix gave every peer 250 ms for those 20 s, which missed a distant one.

**Fix.** A replica answers the check from memory, or for an old height under a limit of its own, with `busy` after 2 s. Without a majority, `busy` makes the clients retry. A peer always has 5 s. After that it gets a probe, and has 250 ms only while the probe is pending.

**Tests.** `test_replica_at_its_query_limit_answers_every_check_of_a_feed`, `test_peers_that_were_silent_are_asked_about_the_next_answer`, `test_client_timeout_does_not_shorten_the_wait_for_peers`, `client_and_connection_timeouts_do_not_shorten_the_wait_for_peers`. The retry after `busy`, and the Rust client's short check, have none.

**Cost.** 250 ms for each answer while a majority is silent. A client timeout below 5 s is then reported later.
