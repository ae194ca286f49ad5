# Unconfirmed leads

Model-run tests of `71430b70` left the first three groups, and tests of the fixes at `f20ea6eb` the rest. None has a script. They come from reading, unless they say "seen once".

## The core

- A learner that cannot advance answers `NotCaughtUp`, so `find_refusal` gives `timeout` instead of `not_retained`.
- A candidate or an adopting leader never withholds its lease. One with an older `cluster.toml` that loses a voter during its election may block the standby.
- Not tried: mixed builds, `[zones]` on separate hosts, and toggling the feed during a history.

## The clients and the gateway

- Python's `Client` cannot open a `backup` bundle (seen once). `role="query"`, which the example indexer passes, fails on an added admin's bundle (seen once).
- Python's `submit_block` and `speculate_block` raise `AttributeError` for `bytes` (seen once). An upper-case `history_id` gives `other_history` (seen once).
- With `acknowledged_height` above the cluster's, `get_records` and `check_transactions` end in a retryable timeout instead of `behind_client`.
- Not tried: the consensus and runtime examples, custom Rust client programs, and a power loss under the index.

## The operator's tools

- `replace-host` refuses a one-host cluster with three replicas, with `replicas never share a host` (seen once).
- Without a coordinator, an export waits without a limit for a replica whose load hangs, and has no `--exclude`.
- `cluster add`, `move` and `split` seem not to check `health.port_offset` against new ports, so a small offset may stop nodes at their next start.
- Not tried: real upgrades between protocols, migrations, systemd, host names, and S3 over TLS.

## After the fixes

- With five replicas, one dead and SIGTERM to the other four, the only demotion goes to a live replica, so commits wait for the dead one (7 of 7 runs). The documents permit that wait, and `71430b70` has it too.
- Not tried: the refusal of `kiroa replay` on a chain of rules 1, a recovery during a split or over a slow link, and slow S3 links.

## Tests that became looser or narrower

Second readers compared the tests that the fixes changed with their earlier forms, by reading. They judged the others as strict or stricter, but one only skimmed the commits on memory, slow links and
the quorum rule. Three tests of the block log are [strict again](n-block-log-recovery.md).

| test | verdict |
|---|---|
| the simulator's check of `RulesUnavailable` (`77642a2d`) | Looser. It was always a violation, and now passes at any height with rules 2. It should require a shard with an outdated schedule. |
| the simulator's check of shared epoch numbers | Looser for one number in two layouts, above a split's origin. `5515a8f8` has since added a test of that rule. |
| the simulator's excuse for an exit after a read failure | As strict, but it still excuses the exit when a healthy peer has the range. |
| `wait_names_a_new_replica_that_does_not_run_and_raises_no_tolerance` | Weaker [on purpose](k-old-disk-during-an-increase.md). It required a commit after the sole voter's restart, and now requires a refusal. |
| `restored_sole_voter_does_not_elect_alone_after_an_increase_of_the_tolerance` | Stricter on safety, but its election now needs empty peers instead of silent ones. |
| `sole_replica_restarts_as_soon_as_deleted_segments_are_reported_as_repaired` | Narrower. With `retained_block_count=0`, it no longer restarts with salvaged blocks in deleted files. |
| `repair_advances_a_peers_copy_that_is_older_than_the_repair` | Narrower. It deletes `identity`, so it covers the full repair but not that of one segment. |
| the helper `send_query` of `state-service` | Slightly looser. It drops statuses for every caller, and not only after damage. |
| `output_above_the_limit_in_bytes_stays_beside_a_later_one` | Removed with its limit. Its replacement has no single output above the pool's capacity. |
| `committed_outputs_yield_...` | As strict for the new rule, but it calls `evict_outputs` itself, and uncommitted outputs have no bound in bytes. |
| `only_the_jobs_of_uncommitted_heights_...`, `records_stay_consecutive_...` | Narrower. They reach only the pool's bound, and not `MAX_PENDING_BYTES` or `MAX_QUEUED_BYTES`. |
| callers of `ExportedFile::create_command`, `validator_joins_with_only_trusted_header_hashes`, `damaged_truncated_or_foreign_backup_is_refused_with_its_cause` | Narrower. They pass `--rules 1`, which skips the selection of the schedule. A new test covers the refusal without it. |
| the test in a real S3 server | It also checks the lock, but `SSL_CERT_FILE=/dev/null` leaves a client with system certificates untested. |
