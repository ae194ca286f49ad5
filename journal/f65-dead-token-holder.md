# F65: a dead token holder kept a replica from voting

**Found by** a model-run test of replication.

**How it showed.** With five replicas, a caught-up replica stayed unverified while blocks committed.

**Cause.** It waited for every named holder.

**Fix.** It asks every peer. A disk needs the tokens of a majority less one, so the replica also votes once fewer peers than that are silent.

**Test.** `p3_admission_waits_only_while_the_silent_peers_could_hold_all_tokens_of_a_disk` fails without the fix.

**Cost.** One more message to each peer for such an admission.
