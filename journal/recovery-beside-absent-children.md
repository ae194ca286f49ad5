# A recovery gave up blocks of children that it did not reach

**Found by** seed 58007796 of [a sweep](sweep-after-progress-based-demotion.md#a-second-sweep-at-8ac82392), as a violation of P3.

**Symptom.** The parents were sealed during a recovery that reached one voter of each child. The other voters elected a leader, and committed two blocks between the installation and its publication.

**Cause.** The product was right. The survey after the detachment has the seal, so the plan objects to each absent child. `kiroa recover` then ends with `the cluster has changed`, unless it
has both `--yes` and `--accept-data-loss`. The simulated operator accepts every objection, but the checker excused only the children's commits that preceded the installation.

The objection's text was wrong: it said `is not known to be stopped` also of a stopped child, and the manual's remedy for that, to stop it, did not help.

**Fix.** The objection is now `AbsentChild`, with its own text. The checker excuses a later commit of the children only if the installed plan has that objection, and still requires every commit of the parents.

**Tests.** `p3_recovery_objects_to_the_children_that_commit_after_its_selection` scripts the case, and fails with the seed's violation if the plan omits the objection.
`absent_children_of_a_sealed_parent_are_an_objection_that_needs_new_consent_p3` checks that an earlier consent does not cover it.
