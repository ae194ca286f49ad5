# Superseded runs delayed the blocks after a takeover

**Found by** the simulator: seed 3 of `slow_coordinator_is_replaced_within_two_slots` began to miss its limit by 15 ms, after larger messages had shifted its random draws.

**Cause.** The client sent three blocks to the slow leader three more times before it found the successor, and cut them differently each time. Shards verify an uploaded run at once, and
the jobs of one height run in their order of arrival. So each block of the new leader waited for the signatures of three cuts that no attempt would use.

**Fix.** The assignment of a final block cancels the queued jobs of the other runs of its height. The runs stay stored, and an assignment that names one starts its jobs again.
Dropping those runs was rejected: a retry or a backup may name them, and their sender may be gone.

**Test.** `final_assignment_skips_the_queued_verification_of_other_cuts_until_one_is_assigned`, and the simulator's test, unchanged.
