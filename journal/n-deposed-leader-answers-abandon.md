# A deposed leader answered `Abandon`

- **Found by** a model-run test of the clients.
- **Symptom.** `abandon_proposals` of a new client returned 0 from a cut-off leader. Its successor kept all 16 proposals, and refused the next as `busy`.
- **Cause.** The coordinator answered at once, and clients look for a higher epoch only while a call waits.
- **Fix.** The answer waits until a quorum has confirmed the epoch.
- **Test.** `abandonment_is_answered_only_after_a_confirmation`.
- **Cost.** `Abandon` takes a heartbeat round, and gets a retryable error while no partition has a quorum.
