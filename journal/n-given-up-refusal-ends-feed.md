# A replica that had missed a recovery made a waiting feed time out

**Found by.** A model-run test of [the fix for hidden refusals](n-lagging-replica-hides-feed-refusal.md), which caused it.

**Symptom.** A stream at the next height of an idle, recovered cluster failed, and its error named a current replica as lagging.

**Cause.** The outdated replica no longer retained that height, and the clients took any refusal for proof of a commit.

**Fix.** Empty answers of a majority outweigh a refusal.

**Test.** `refusal_of_a_given_up_height_does_not_end_the_wait_for_it`, in Rust and Python.

**Cost.** None.
