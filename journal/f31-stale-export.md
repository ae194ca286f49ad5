# F31: an export without a coordinator was arbitrarily old

- **Found by** a model-run test of backups.
- **Symptom.** The export succeeded at height 10 while two replicas of each partition had 500.
- **Cause.** It took the height of replica 0. It also read only one coordinator's status, which could be a
  restarted one's.
- **Fix.** It asks every coordinator and replica, starts at each partition's most current replica, and reaches
  the highest height that any reports. If the trusted logs end below that height, it fails unless
  `--accept-data-loss` is given.
- **Tests.** `export_leaves_lagging_replicas_with_and_without_a_coordinator`,
  `export_ends_at_the_last_block_of_a_stale_survivor`.
- **Cost.** A silent replica delays the start by 1 s, or by a quarter of `--timeout` without an active
  coordinator; a silent coordinator by 2 s. The rescue export of a stale survivor needs the new flag.
