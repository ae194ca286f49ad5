# A late renewal of an ended backup replaced the next one's lease

- **Found by** the script for [interrupted downloads](backup-range-reads-not-resumed.md), which still failed in most runs after that fix.
- **Symptom.** `kiroa backup --once` ended with ``another `kiroa backup` is writing``, although the previous one had exited.
- **Cause.** A trace of the proxy showed that a new SeaweedFS server applied a renewal over 10 s late. The exiting process had abandoned that request and released the lease, and the next one had taken it.
- **Fix.** The task that renews the lease also releases it, after the renewal in progress. The exit waits for it up to the duration of a lease, 15 s instead of 4 s.
- **Test.** `release_follows_the_renewal_in_progress`.
- **What remains.** A write that is later still, or that of a killed process, can end the next backup in the same way. That loses nothing, and a restart continues. Preventing it needs conditional writes, which not every server has.
