# Without a coordinator, a backup did not continue its base

- **Found by** a model-run test of the operator's tools. The coordinator died during the first base, so nothing was restorable, although an export succeeded.
- **Cause.** A step ended at the failed wait for a leader, before it reached the base.
- **Fix.** That wait already copied blocks from the replicas. It now also selects and advances the base, whose check compares it with the log's header as usual.
- **Rejected.** One part after each failed step would be one part in 35 s.
- **Test.** `base_is_completed_without_a_coordinator`.
- **Cost.** The step still fails after `--timeout`, so `--once` may need several runs. A segment above the last header that the replicas have logged needs a leader.
