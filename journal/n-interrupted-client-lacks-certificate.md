# An interrupted `credentials add` left the client without a certificate

**Found by.** A model-run test of the operator's tools, which killed each command at each rename.

**Symptom.** The next change wrote the client's bundle without a certificate. So it did after an interrupted `rotate` of a
client whose bundle had been removed.

**Cause.** A certificate that was never written looked like one that had left with its bundle.

**Fix.** A change writes `credentials/NAME.pending` before `cluster.toml`, and removes it after the certificate. With that
marker, the next change issues the missing certificate.

**Test.** `next_change_issues_an_interrupted_client_certificate_but_none_for_a_removed_bundle`.

**Cost.** One more synced file for each certificate of an added client.
