# F117: `kiroa agreement compare` accepted different header hashes

**Found by** a model-run test of earlier leads. Validators with rules `1` and `1,2@3` had equal roots for blocks of transfers, and the command said that they agree. They sign
different header hashes.

**Cause.** A record had the block's hash and roots, but not the header hash, which also covers the rules and the lineage.

**Fix.** `agreement record` writes `header_hash`, as `kiroa reference --json` already did, and `compare` compares it wherever both lines have one. The advice in docs/api.md for
resuming after `other_history` had the same mistake, and now names the header hash.

**Test.** `equal_roots_under_other_rules_are_a_disagreement`.
