# A rescue export could mix the outputs of two builds

**Found by.** A model-run review of the export; it was not shown on processes.

**Symptom.** If two builds give different results under one rules version, and partitions have logged an uncommitted block
from different ones, the export computed a header from their roots. No build gives that state.

**Cause.** The log tails named no builds, so the export's Select rule lacked the election's check.

**Fix.** The prefix ends before the first block without a common build. If logs of a partition's best epoch disagree on a block
that every partition has, the export fails without `--accept-data-loss`, where an election reports `divergence`.

**Tests.** `prefix_ends_before_a_block_without_a_common_build_p1`,
`different_outcomes_are_a_dispute_only_in_logs_of_the_best_epoch_p1`.

**Cost.** The tail's encoding changed, so a rescue export needs the nodes' own version.
