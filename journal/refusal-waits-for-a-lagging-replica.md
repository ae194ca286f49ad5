# A query of a dropped height waited for a lagging replica

**Found by** a model's reading of `find_refusal`, and confirmed by a unit test only.

**How it showed.** Two replicas had dropped a height, and the third was verified but stuck below it. The query held its share of the running keys for `coordinator.request_timeout`, and ended with `timeout`.

**Cause.** Any verified replica that answers heartbeats counted as one that may answer. One below the height says `NotCaughtUp`, or is not asked at all.

**Fix.** A replica that [lags](f125-voters-are-judged-by-progress.md) and whose log ends below the height counts as silent. The query fails at once with `partition_unavailable`, which names it.

**Rejected.** `not_retained`, which the lead expected. It is final, and the replica may still fetch that block from a peer's log.

**Test.** `refusal_does_not_wait_for_a_lagging_replica_below_the_height`.

**Cost.** A new leader takes any replica below its watermark as lagging until that has caught up, so such a query can get this retryable error instead of a short wait.
