# A Python client with an unusable key ignored revocations

**Found by.** A model-run test of the fixes of F39 and F40.

**Symptom.** With a key of mode 644, the client still took results from a revoked coordinator.

**Cause.** An error in any credentials file discarded the whole revision.

**Fix.** The client keeps its loaded key, certificate and authorities, and applies the revocations and addresses.

**Test.** `test_client_with_an_unusable_file_applies_a_revocation`.

**Cost.** None.
