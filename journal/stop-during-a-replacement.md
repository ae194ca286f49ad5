# A voter stopped at once while it installed a replacement

- **Found by** the simulator, with seed 97008962 at 70b27b13.
- **Symptom.** One of three replicas was down. A second was asked to stop, and did so without waiting for the demotion of
  the first. After its restart no quorum existed until the first returned.
- **Cause.** The stop read the record from the loaded state. While a replacement is installed there is none, so the
  voter took itself for a replica that no quorum needs.
- **Fix.** The slot keeps the record with the replacement after which the replica votes again.
- **Test.** `voter_that_installs_a_replacement_does_not_stop_before_a_silent_peer_is_demoted`.
