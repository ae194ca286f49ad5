# F64: one of two replicas was never refilled

**Found by** a model-run test of replication.

**How it showed.** With two replicas, a damaged one stayed empty after a restart of all nodes, even after `kiroa recover`.

**Cause.** A blank disk copied only for a leader, and an election needed its state.

**Fix.** With two replicas a blank disk copies without a leader, because every commit needed its only peer. With more it still waits, or an old disk could count twice.

**Test.** `empty_one_of_two_replicas_copies_its_peer_without_a_leader` fails without the fix.

**Cost.** If one of two disks is empty and the other is an old copy, the cluster continues from that copy instead of waiting.
