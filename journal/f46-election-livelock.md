# F46: elections repeated without end

**Found by** a model-run test of replication.

**How it showed.** If adoption took over 300 ms and one replica promised late, the coordinator elected again for ever.

**Cause.** Any change of the available replicas restarted an adoption after 300 ms, without backoff. Each new epoch cancels fetches and needs another fsync.

**Fix.** An adoption restarts after 300 ms only if it has lost its majority or the last holder of its start, and after 1 s for any other change. Both times double without a bound, until a coordinator becomes active or a block commits.

**Test.** `slow_adoption_ends_although_a_replica_always_promises_late` fails without the fix.

**Cost.** A late replica that an adoption needs joins after 1 s instead of 300 ms. After repeated failures, the wait grows with their duration.

## The script of the catch-up

`election_livelock_during_catch_up.py` fails alike at `71430b70`, `76f4faac` and `35b3bfb5`, with no election. Its pause of over 5 s costs
`state-1-2` its vote, so the loss of `state-1-0` leaves no quorum. That wait is [inherent](../docs/protocol.md#what-remains-inherent).

This copy throttles the replica instead, so it lacks the block and still votes. The faults of the election and the timeout are unchanged.
It passed 3 of 3 runs on each of those builds, with one election in 1.4 to 1.7 s. At `d1c0908`, before the fix, 2 of 3 runs had 137 elections
and no commit in 45 s. One run can thus miss the bug, so run the copy five times.

```diff
@@ -4,6 +4,5 @@

-import signal
 import time

-from local_cluster import Cluster, run_scenario
+from local_cluster import Cluster, SetupError, run_scenario
 from throttling_proxy import ThrottlingProxy
@@ -19,9 +18,6 @@
         cluster.start_all()
-        cluster.signal_node("state-1-2", signal.SIGSTOP)
-        time.sleep(2)
+        leader = cluster.get_status()["coordinator"]
+        proxy.bytes_per_s = 100_000
         cluster.commit_blocks(1)
-        time.sleep(3)
-        proxy.bytes_per_s = 12_500_000
         cluster.set_sync_delay("state-0-2", 0 if is_control else 200)
-        leader = cluster.get_status()["coordinator"]
         (standby,) = set(cluster.coordinators) - {leader}
@@ -30,3 +26,5 @@
         cluster.stop_node("state-1-0")
-        cluster.signal_node("state-1-2", signal.SIGCONT)
+        if "learners: {2}" in cluster.read_log("state-1-1") or proxy.byte_count > 1 << 20:
+            raise SetupError("state-1-2 was demoted, or received more than 1 MiB of the block")
+        proxy.bytes_per_s = 12_500_000
         start_time = time.monotonic()
@@ -37,2 +35,4 @@
             return True, f"no coordinator became active after {summary}; standings: {cluster.get_standings()}"
+        if not election_count or proxy.byte_count < 4 << 20:
+            raise SetupError(f"no election needed the catch-up: {summary}")
         return False, f"a coordinator is active after {summary}"
```
