# A batch's summary kept a manifest without runs at its height

**Found** by a tester, on real processes, before any release had the bug.

**Symptom.** Two batches were preloaded, and one shard then evicted its batch or restarted. A manifest named both, and its sender never supplied the
lost run. The manifest got `run_unavailable` as documented, but every other block at that height got `conflicting_block` for the rest of the epoch.
Without the preloading, and with `71430b70`, the other block committed after one `not_active`.

**Cause.** One timestamp of a session stood for two facts: that its size is unknown, and that no shard has shown its runs. The last summary cleared it.
A [summary that precedes its block](summaries-before-ordering.md) shows the size, but can outlive its batch.

**Fix.** The second fact has its own timestamp. It is cleared once each slice of one attempt has a host that has sent a summary or a verification in that attempt.

**Test.** `manifest_with_batch_summaries_stays_replaceable_until_every_run_is_verified` in `crates/coordinator/src/pipeline/tests.rs`.

**Scripts.** In `tests/known_issues/scripts/preloading`, `stale_summary_confirms_manifest.py` runs the case on real processes, and `fuzz_preloaded_blocks.py` compares random preloaded blocks with `kiroa reference`. CI runs neither.
