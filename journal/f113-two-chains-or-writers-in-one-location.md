# One location held two chains, or had two writers

- **Found by** model-run tests of the operator's tools and the public interfaces. After a rollback and a gap, a location restored heights of two chains.
  Overlapping `--once` runs expired each other's parts, and all succeeded.
- **Cause.** A gap began a new log without a comparison, and nothing enforced one process.
- **Fix.** Before a gap, the log's last header is compared with the cluster's. A directory has a kernel lock on `lock`, and a bucket has a lease in it, which each write verifies.
- **Rejected.** Not every S3 server has conditional writes. If the newest writer simply took over, scheduled runs could keep a long base from ever being checked.
  The lease compares no clocks: a successor watches whether it changes.
- **Tests.** `gap_does_not_hide_other_blocks_after_a_rollback`, `second_backup_is_refused_until_the_first_has_ended`,
  `lease_is_taken_only_after_its_release_or_expiry_and_then_stays_lost`, and the S3 test.
- **Cost.** After a kill, a backup to a bucket waits 15 s. A writer that is paused between its verification and its write can still make that one change. Earlier releases ignore the lock.
