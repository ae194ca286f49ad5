# `kiroa cluster remove` made a lost spare the successor

- **Found by** a model-run test of the core, on the release program of `71430b70`.
- **Symptom.** A replica and one of two spares were lost together, and the other spare voted. `remove` of the lost replica put the lost spare in the target without naming it, and `cluster wait` failed.
- **Cause.** The command selected by zone and index among all spares, and the leader among those that answer.
- **Fix.** The command asks for the status, prefers a spare that votes, then one that copies, then one that answers, and prints its name. If no coordinator answers, the zones decide as before.
- **Test.** `spare_replaces_a_silent_replica_which_is_then_removed`, which now has a lost spare.
