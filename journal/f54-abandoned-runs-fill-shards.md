# F54: abandoned proposals filled a shard's run store

- **Found by** model-run tests of execution and of the clients.
- **Symptom.** After 512 MiB of abandoned proposals, no later block at that height got its runs.
- **Cause.** The store evicted the newest run of the highest height, which was the one that had just arrived.
- **Fix.** It evicts the oldest run of the highest height. The coordinator also sends a run once more if the
  only usable shard lacks it.
- **Tests.** `run_displaces_the_older_runs_of_its_height_in_a_full_store`.
- **Cost.** None.
