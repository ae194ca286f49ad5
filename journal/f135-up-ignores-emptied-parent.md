# F135: `kiroa up` never restarted an emptied parent

**Found by** a model-run test of membership changes.

**Symptom.** After a recovery during a split, two parents exited for their old history. The operator emptied them, and they stayed down, so one replica had the only copy.

**Cause.** `kiroa up` took every exit of a leaving replica with status 78 for its retirement.

**Fix.** That status asks for an operator. So the replica is restarted once its data directory, `cluster.toml` or the credentials have changed since the exit.

**Rejected.** Restarting with the usual backoff: a retired replica would load its state every 5 s. Another exit status for a retirement: released unit files would restart it.

**Test.** `up_restarts_the_parent_of_a_split_once_it_is_empty`.

**Cost.** A retired replica starts once more if a publication still lists it.
