# The simulator sent an altered duplicate to another process than its original

- **Found by** the simulator: seeds 51022361 and 52012526 at `f2412e7`.
- **Symptom.** P4: two hosts of a slice declared different accesses, and commits stopped with `divergence`.
- **Cause.** A fault of the simulator. It follows some messages with a copy of other content, which the fence must drop
  as a duplicate. During a move, the original went to the shard's old process and the copy to the new one. There it was
  the leader's first assignment, with another fee recipient. Only a Byzantine leader sends that, and stopping is right.
- **Fix.** The copy travels between the same two processes as its original. The nodes are unchanged.
- **Test.** `altered_duplicates_during_a_move_of_shards_change_no_result` fails without it.
- **Cost.** None.
