# F46: elections repeated without end

**Found by** a model-run test of replication.

**How it showed.** If adoption took over 300 ms and one replica promised late, the coordinator elected again for ever.

**Cause.** Any change of the available replicas restarted an adoption after 300 ms, without backoff. Each new epoch cancels fetches and needs another fsync.

**Fix.** An adoption restarts after 300 ms only if it has lost its majority or the last holder of its start, and after 1 s for any other change. Both times double without a bound, until a coordinator becomes active or a block commits.

**Test.** `slow_adoption_ends_although_a_replica_always_promises_late` fails without the fix.

**Cost.** A late replica that an adoption needs joins after 1 s instead of 300 ms. After repeated failures, the wait grows with their duration.
