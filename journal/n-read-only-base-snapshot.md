# A node refused a `base.snapshot` that it could not write

**Found by.** A model-run test of the operator's procedures.

**Symptom.** `cannot open base.snapshot: Permission denied`, for a readable file that root had copied.

**Cause.** Every file of a data directory was opened for writing too.

**Fix.** That file is opened only for reading.

**Test.** `base_snapshot_without_write_access_is_read`.

**Cost.** None.
