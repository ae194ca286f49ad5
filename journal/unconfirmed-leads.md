# Unconfirmed leads

Three model-run tests of `71430b70` left these. None has a script. They come from reading, unless they say "seen once".

## The core

- A replica that was paused beyond the log's retention is promoted at once, and is `voting` and ready during its whole copy of the state. `cluster wait` then succeeds, and the next stop stalls commits.
- A learner that cannot advance answers `NotCaughtUp`, so `find_refusal` gives `timeout` instead of `not_retained`.
- A candidate or an adopting leader never withholds its lease. One with an older `cluster.toml` that loses a voter during its election may block the standby.
- A replica that crashes more often than every 2 s is never demoted, and no spare replaces it.
- Not tried: mixed builds, `[zones]` on separate hosts, and toggling the feed during a history.

## The clients and the gateway

- A gateway peaked at 1.5 GB while it indexed two blocks of 19,000 payouts with 80 outputs (seen once). `MAX_UNWRITTEN_BLOCKS` queues 32 by count, so a catch-up may exhaust memory.
- With `--max-transaction-rate` below 1,000, a proof gets a final 400 (seen once); by reading, so does every block.
- Python's `Client` cannot open a `backup` bundle (seen once). `role="query"`, which the example indexer passes, fails on an added admin's bundle (seen once).
- Python's `submit_block` and `speculate_block` raise `AttributeError` for `bytes` (seen once). An upper-case `history_id` gives `other_history` (seen once).
- With `acknowledged_height` above the cluster's, `get_records` and `check_transactions` end in a retryable timeout instead of `behind_client`.
- Not tried: the consensus and runtime examples, custom Rust client programs, and a power loss under the index.

## The operator's tools

- A backup with admin credentials may read a parent as a child after a leader's crash between the children's first record and `Retire`. `5b52b611` probably removed its cause.
- `replace-host` refuses a one-host cluster with three replicas, with `replicas never share a host` (seen once).
- A very low `--max-base-rate` sleeps for a whole piece, which can outlast the log's hold of 60 s.
- Without a coordinator, an export waits without a limit for a replica whose load hangs, and has no `--exclude`.
- `cluster add`, `move` and `split` seem not to check `health.port_offset` against new ports, so a small offset may stop nodes at their next start.
- Not tried: real upgrades between protocols, migrations, systemd, host names, and S3 over TLS.
