# F57: the export of a large segment was retried for ever

**Found by.** A model-run test of storage.

**Symptom.** With 5 million keys in one segment and a block every 2 ms, no checkpoint, transfer or backup
completed, and queries failed.

**Cause.** When the version was pruned during an export, the export began again at the oldest version, which the
next block pruned.

**Fix.** It begins again at the newest committed version and pins that height, which pruning respects. The first
attempt pins nothing, so ordinary segments retain no version.

That alone let checkpoints and backups finish, but not a replacement: each timeout discarded the reply and started
another export. A receiver now accepts late replies (F48), and a source ignores a peer's repeated request while it
serves the first.

**Tests.** `export_that_outlasts_the_retained_versions_ends_at_its_second_attempt`,
`repeated_request_for_a_slow_piece_starts_no_second_job`.

**Cost.** During a pinned export, the versions that commit stay in memory beyond `retained_version_count` and
`retained_version_bytes`.
