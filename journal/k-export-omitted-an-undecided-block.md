# K43: an export omitted a block whose header no replica had

**Found by** a review, and shown on processes by a model-run test of operations.

**Symptom.** The coordinator's host failed just after it had acknowledged block 6. The replica had that block on disk, but had not heard of its commit. The export exited with 0 at height 5.

**Cause.** Beside verified replicas, a block that is durable in every partition was only a warning, so that a change of leader would not fail a backup.

**Fix.** It is always an objection. If it is the only one and a coordinator answers, the export waits up to its timeout for the election that decides the block.

Exporting that block was rejected. Only a leader commits: a later election may drop the block, and after a divergence it is the disputed one.

**Test.** `export_below_a_durable_block_is_an_objection_unless_that_height_was_requested_p3`.

**Cost.** After the loss of every coordinator under load, an export needs a coordinator, `--height` or `--accept-data-loss`.
