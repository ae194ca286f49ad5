# F38: a removal undid the node's revocation

**Found by.** A model-run test of operations.

**Symptom.** Every peer accepted the revoked key again for the 2 s of the drain time.

**Cause.** `kiroa cluster remove` deleted the credentials record.

**Fix.** The record stays, and `revoke` accepts a removed node.

**Tests.** `removed_node_stays_revoked_and_can_be_revoked_later`.

**Cost.** None.
