# F4: a replaced manifest overwrote the acknowledged block

- **Found by** a model-run test of the core's leads.
- **Symptom.** A manifest that one replica had logged was replaced by a rival, which was acknowledged. The next
  election committed the manifest, or stopped with a false `stale_partition`.
- **Cause.** The coordinator removed a final block within its epoch. Elections rank logs by epoch and height,
  which assumes one final block for each.
- **Fix.** A final block ends only by its commit or with its epoch. A final rival of the lowest block ends the
  epoch and gets `not_active`. At a higher height it gets `run_unavailable` until the blocks below have
  committed.
- **Tests.** `p3_rival_replaces_a_manifest_without_runs_only_in_a_new_epoch`.
- **Cost.** One election for each replacement, which also drops proposals and makes clients resubmit.
