# Readiness

## Problem

A replica answered `SERVING` while it loaded its disk. A rolling restart that trusted the check stopped the next replica
too early and lost the majority; blocks took up to 5.6 s. Kubernetes could not use the check at all, because its probes
present no certificate.

## Decisions

- **Ready means a verified voter of a final record.** Being verified is not enough: a replica that was down for 2 s is a
  learner until the leader promotes it, and stopping a peer before that stops commits.
- **A spare is ready once it has loaded.** It may never vote, and would block a rollout for good.
- **The driver reads `Machine::is_ready` after each input** and publishes changes. Polling every 100 ms would add 36
  wakeups a block in the production layout ([wakeups.md](wakeups.md)), and report a stop late.
- **The plaintext port is an offset in the tuning,** not a flag with an address. The generated units and `kiroa up` start
  several nodes on a host from one `cluster.toml`, and would otherwise each need a flag.
- **`Type=notify` waits for the vote,** so the first host of a cluster cannot finish `systemctl start` alone. Reporting
  readiness after a time without a leader would avoid that, but would also report it during an election in a rolling
  restart. The manual uses `--no-block`, and the units are ordered after `multi-user.target` so that no boot waits for them.

The tests use a datagram socket in place of systemd. The units were not run under systemd.
