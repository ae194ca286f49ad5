# K26: a split did not finish while its children lagged

**Found by** a model-run review of the documented limits.

**Symptom.** With 600 ms on the children's links and a block every 100 ms, the split was unfinished after 90 s.

**Cause.** The leader paused commits only if the children needed at most 1 s, and did nothing to get them there.

**Fix.** If their lag is over 1 s and does not shrink, the leader throttles: during each measurement, it commits at half the rate at which the children fetched blocks in the previous one.
A lag from too little throughput then halves each time. One that does not shrink is that of the links, so the leader pauses for up to three times that lag. A measurement that
takes three times the expected time ends the throttle, and [so does a stall](failing-child-throttles-the-parents.md).

| rejected | why |
|---|---|
| Pause for any lag | Children that are a minute behind would stop commits for that minute. |
| Commit a block for every two that the children report | Their progress comes in batches, so no timeout would tell a batch from a hang. |

**Wrong guess.** That the expected time is the previous lag. With a load of over three times the children's rate, the first throttled measurement then always timed out.

**Test.** `split_finishes_under_load_although_the_children_do_not_keep_up`. On processes, the case above finished 13 s after the children started, with one throttled measurement and a pause of 1.5 s.

**Cost.** Blocks miss 300 ms during the throttle and the pause. Children that follow within 1 s see no change.

**What remains.** The throttle begins once every child is verified. A first copy that is slower than the load never gets there, as the simulator showed with pieces of 256 bytes.
In a model-run test on processes, eight splits whose children were all too slow got no throttle within 90 s. By reading, it needs two finished measurements, and an unthrottled one has no deadline. No fix was tried.
