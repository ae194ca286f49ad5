# K9: a fetched record that did not apply stopped a replica

**Found by** a model-run audit of inputs.

**How it showed.** By reading: a replay changes the store in place, so its failure ended the process.

**Cause.** No way back from a partly applied replay existed.

**Fix.** The replay has logged nothing, so the replica loads its disk again. It then stages those heights one by one, which verifies each record, and takes an invalid one from another peer. A replay that applies but gives a wrong root still stops it with a divergence.

**Test.** `p5_record_that_does_not_apply_in_a_replay_is_fetched_from_another_peer` fails without the fix.

**Cost.** A load and an admission after such a record.
