# F66: a corrected `base.snapshot` was ignored

**Found by.** A model-run test of the operator's tools.

**Symptom.** After a truncated file on all three replicas, they stayed empty with the complete file in place.

**Cause.** The file counted as a damaged state, and the quarantine removed the marker.

**Fix.** The marker and the file stay until a peer's headers arrive, and each start tries the file again, keeping
any promise made meanwhile. Exiting with 78 was tried first: the first election needs every replica, so one bad
copy then stopped the whole partition.

**Tests.** `damaged_base_snapshot_is_refused_and_keeps_the_marker`,
`corrected_base_snapshot_is_loaded_with_the_promise_made_meanwhile`.

**Cost.** None.
