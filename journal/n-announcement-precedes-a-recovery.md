# A watermark from before a recovery stopped a later election

**Found by** a model-run review of elections. Only a unit test has shown it.

**How it showed.** A replica had heard no leader since a recovery gave up blocks. An election with an empty or trusted replica then refused with `stale_partition` for the given-up height.

**Cause.** The replica reported its last leader's watermark without that leader's epoch.

**Fix.** It reports both. As for a shard, a version from before the last logged recovery binds no election.

**Test.** `version_that_a_replica_has_heard_of_binds_no_quorum_after_a_later_recovery`.

**Cost.** One more field in protocol 5.
