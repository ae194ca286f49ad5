# F3: a revoked process took part through a relay

**Found by.** A model-run test of operations.

**Symptom.** A moved coordinator's old process kept deposing its successor. Moving the only coordinator under `kiroa
up` caused about 100 elections.

**Cause.** A relayed frame was accepted by its origin's name, and only the relay checked a certificate. Each process
took the other's epoch for its own and elected again at once. On hosts without the change, their connections replaced
each other.

**Fix.** A frame names how many revocations of the far end, and of authorities, its sender enforces. A relay or a
destination with a higher count does not use that hop. A connection with an earlier generation never replaces an open
one. F2's rule ends the immediate elections.

**Tests.** `relay_without_a_revocation_carries_nothing_from_or_to_the_revoked_node`,
`old_process_of_a_moved_peer_does_not_replace_the_new_one`.

**Cost.** One byte in each frame (protocol 5). A node without a revocation cannot relay for the affected name.
