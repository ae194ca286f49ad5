# F45: a world-readable `ca.key` was accepted

**Found by.** A model-run test of operations.

**Symptom.** `kiroa credentials add` signed with a key of mode 644.

**Cause.** Only the keys of nodes and clients had the check.

**Fix.** Issuing a certificate uses the same check. `rotate ca` and `revoke` need no key, so they still work.

**Tests.** `authority_key_that_others_may_read_signs_nothing`.

**Cost.** None.
