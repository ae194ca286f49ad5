# The advised decrease after a recovery kept a lost replica

- **Found by** a model-run test of the recovery procedure on three hosts, with `state-0-2` as the sole survivor.
- **Symptom.** `kiroa recover` and the manual advised `set-replicas` to give up the lost replicas. `set-replicas 1` kept the lost `state-0-0` and marked the survivor as leaving. Commits resumed, but `kiroa cluster wait` never succeeded.
- **Cause.** A decrease reads only `cluster.toml`, and keeps the lowest index unless `--hosts` selects another. The earlier test's survivor had index 0.
- **Fix.** The message and the manual name `--hosts`. Where a lost replica shares a host with a survivor, a decrease can still keep it; starting it empty or moving it completes the change.
- **Test.** `recovery_names_the_decrease_that_keeps_a_survivor_with_the_highest_index`.
