# F17: repairing missing log files stopped the replica

**Found by.** A model-run test of storage.

**Symptom.** After `rm log-*`, the repair exited with `cannot rename`, and a single replica never started again.

**Cause.** Rotation renamed a remembered spare without checking it, and removing a missing excess spare was fatal
too.

**Fix.** Rotation skips missing spares, a release skips missing segments, and removing a missing file succeeds.
`removed_or_halved_file_is_repaired` had avoided spares, and now includes them.

**Tests.** `missing_spares_stop_neither_an_append_nor_a_checkpoint`,
`removal_of_all_log_files_or_of_all_files_is_repaired`.

**Cost.** One more `open` for each rotation.
