# F61: a slow or failed lookup broke `kiroa up`

**Found by.** A model-run test of the operator's tools.

**Symptom.** A slow lookup during a removal made `up` end every node. After a failed one, it stopped restarting a
host's nodes.

**Cause.** Each change resolved every host again before it took effect, and an error counted as another machine. The
removed node's exit then looked like a failed first start.

**Fix.** A selected host stays selected. `up` reads the directory itself before it judges an exit, and only new hosts
are resolved, on threads that retry.

**Tests.** `failed_lookup_drops_no_host_and_is_repeated`,
`removal_waits_for_no_lookup_and_an_older_file_does_not_undo_it`.

**Cost.** None.
