# Replicas that only lagged were refused as another recovery

**Found by** a model-run test of elections, as a regression of [the rule for wrong clocks](n-wrong-clock-orders-recoveries.md).

**How it showed.** One replica had logged a cluster's second recovery. The other two were 1,000 blocks behind, one after a crash and one with an old disk. Every election refused with `follow different recoveries`.

**Cause.** Their version preceded the coordinator's recent headers, and the rule took the majorities' incomparable version for a rival.

**Fix.** The candidate asks the logs of the highest epoch whether they have committed that version, and continues if one has.

**Tests.** `majorities_below_the_recent_headers_follow_a_recovery_whose_log_confirms_their_version`, `unverified_replica_reports_whether_a_version_is_an_ancestor`.

**Cost.** One more query in protocol 5, and one more round in such an election. It still refuses if none of those logs can read the header.
