# F161: a clean stop abandoned a repair that needed a peer

**Found by** a model-run test of threads and jobs, and by seed 47023582.

**Symptom.** A paged replica with a deleted segment file and a flipped bit in another exited with status 1 at SIGTERM, beside two healthy peers.

**Cause.** The repair of a stop ran after the replica had stopped sending and receiving.

**Fix.** If that repair needs a peer, the replica works again until it has the records, and then stops again with a new survey. To the other nodes the time between
was a pause. It exits with the error only if no peer supplies a range within 5 s.

**Rejected.** Repairing before the stop begins: every stop would wait for the disk before it tells its peers. Accepting replies in the stopped state: the
replica's version no longer advances there, and the peers prune it.

**Test.** `clean_stop_completes_a_repair_that_needs_a_peer_or_fails_without_one`.

**The seed.** It reported this exit as a violation of P5, which was the checker's mistake. The stop's job ran at 1.0107 s with injected read failures, they ended at
1.0122 s, and the completion arrived at 1.0126 s. The checker looked at the failures when the completion arrived. It now looks when that job runs, so a failure
that begins after the job excuses nothing either: `p5_read_failure_excuses_only_the_exit_for_a_job_that_it_affected`.
