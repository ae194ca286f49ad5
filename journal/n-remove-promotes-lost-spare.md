# `kiroa cluster remove` makes a lost spare the successor

- **Open.** Found by a model-run test of the core, on the release program of `71430b70`. No fix has been tried.
- **Symptom.** A replica and one of two spares are lost together, as with their zone, and the other spare votes. `remove` of the lost replica puts the lost spare in the target without naming it, and `cluster wait` fails.
- **Cause.** `remove_replica` (`crates/config/src/editor/replicas.rs`) selects by zone and index among all spares, and the leader among those that answer.
- **Suggested fix,** untested. Select the spare that votes, and print its name.
- **Test.** `tests/known_issues/scripts/history/remove_promotes_lost_spare.py`: 3 of 3 runs; its control 0 of 1.
