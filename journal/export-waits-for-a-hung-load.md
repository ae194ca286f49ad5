# An export waited for a hung load that it did not need

- **Found by** a model-run reading of the export.
- **Symptom.** Without a coordinator, two verified replicas had every commit, but the export waited without a limit for the third to load its disk.
- **Cause.** It shared the rule of a recovery, which waits for every replica that can be a voter.
- **Fix.** After `--timeout`, it continues if verified replicas have every commit of each partition. Otherwise the loading one may have later blocks, and a large state takes minutes, so it
  still waits, and says that stopping the replica leaves it out.
- **Test.** `export_from_a_verified_quorum_stops_waiting_for_a_hung_load`.
