# F25: a replaced replica copied only its first source's history

**Found by.** A model-run test of storage.

**Symptom.** After one replica repaired its log and the other two were replaced in turn, retained receipts were
gone.

**Cause.** The receiver accepted the first answer that a block is not retained, and discarded what it had copied.

**Fix.** It asks every peer and continues from the lowest retained height. A peer that gives no answer while
another gives eight is no longer waited for; it still has its own blocks.

**Tests.** `replaced_replica_copies_the_longest_history_of_its_peers`.

**Cost.** One more request to each peer, and eight rounds once in a transfer if a peer is silent.
