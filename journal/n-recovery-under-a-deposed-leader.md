# A recovery under a deposed leader raised no epoch

**Found by** a model-run test of the operator's tools.

**How it showed.** The leader was paused while its successor committed blocks. `kiroa recover` gave those up, under the resumed leader, and other blocks were acknowledged. When the missing replica returned, its later epoch won, and the current replicas exited.

**Cause.** Only an election raised the epoch. A leader admitted trusted or empty replicas in its own epoch, although such a quorum cannot show that it had no successor.

**Fix.** The leader ends its epoch [instead of such an admission](n-crash-after-an-assumed-admission.md). The next election of that quorum is a recovery.

**Test.** `leader_recovers_in_a_new_epoch_if_only_an_assumed_quorum_confirms_its_own`.

**Cost.** An election of 250 to 500 ms, only if no partition had a verified quorum, so commits had already stopped.
