# A replay's first block named no parent

**Found by** a model-run review, by reading. It was not reproduced on a cluster.

**Symptom.** If a recovery gave up the cluster's last block and another client committed a rival while `kiroa replay` checked its files,
the replay would continue the rival's chain, even with `--trusted-lineage`.

**Cause.** A single feeder relied on the order of its stream, which does not cover the first block.

**Fix.** That block has the checked version as its `parent_lineage`.

**Test.** `first_block_of_a_single_feeder_names_the_checked_version`.

**Cost.** One more block is hashed.
