# A late renewal of an ended backup replaced the next one's lease

- **Found by** the script for [interrupted downloads](backup-range-reads-not-resumed.md), which still failed in most runs after that fix.
- **Symptom.** `kiroa backup --once` ended with ``another `kiroa backup` is writing``, although the previous one had exited.
- **Cause.** A trace of the proxy showed that a new SeaweedFS server applied a renewal over 10 s late. The exiting process had abandoned that request and released the lease, and the next one had taken it.
- **Fix.** The task that renews the lease also releases it, after the renewal in progress. The exit waits for it up to the duration of a lease, 15 s instead of 4 s.
- **Test.** `release_follows_the_renewal_in_progress`.

## The renewal of a killed process

- **Cause.** One foreign write counted as proof of a running process, both during the wait for the lease and after it. We had thought that only conditional writes could help.
- **Fix.** Only two renewals are such a proof. A backup that finds another content in its lock writes nothing, waits for the lease as a new process does, and lists the location again. `--once` does that once.
- **Wrong guess.** The first version took its own renewal, which a slow server applied after the foreign one, for that of a rival. The process test showed it.
- **Tests.** `backup_continues_after_a_late_renewal_of_its_killed_predecessor`, `late_renewal_of_a_killed_owner_only_postpones_the_expiry`, `own_renewals_are_not_taken_for_those_of_another_owner`.
- **Cost.** A second backup is refused after up to 9 s instead of 5. A late renewal pauses a backup for 15 s. Two different late writes of one process still end it.
