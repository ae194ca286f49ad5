# The feed accepted an answer without asking running peers

**Found by.** A model-run review of the feed, and a test that failed on overloaded cores.

**Symptom.** A subscriber got a given-up block although a current replica was reachable.

**Cause.** The check of an answer waited among the queries, so a busy peer passed as a failed one. After silent peers, the clients skipped the check for 20 s, also once the peers had returned. The suspicion that this pause outlasted a change of replica was wrong.

**Fix.** A replica answers the check from memory, or for an old height under a limit of its own, with `busy` after 2 s. Without a majority, `busy` makes the clients retry. After silent peers they still ask, with a timeout of 250 ms.

**Tests.** `test_replica_at_its_query_limit_answers_every_check_of_a_feed`, `test_peers_that_were_silent_are_asked_about_the_next_answer`. The retry after `busy`, and the Rust client's short check, have none.

**Cost.** 250 ms for each answer while a majority is silent.
