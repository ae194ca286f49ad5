# A snapshot transfer never ended after a recovery had given up its headers

**Found by.** A model-run test of replication.

**Symptom.** A replica was killed during a transfer, a recovery replaced the blocks of its stored headers, and it returned. It stayed empty without an error.

**Cause.** The receiver ignored headers that did not continue its own, and only a failed verification discarded those.

**Fix.** Such a header restarts the whole transfer. A source serves only the lineage of the request's target.

**Test.** `transfer_restarts_if_a_recovery_has_given_up_a_stored_header`.

**Cost.** None. A chain below the stored headers needed [another fix](n-transfer-waits-for-given-up-heights.md).
