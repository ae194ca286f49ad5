# K23: keys with a common prefix slow blocks and proofs

- **Found by** [the benchmark of ground keys](trie-ground-keys.md).
- **Symptom.** With 6 million keys of a 13-bit prefix, the p50 was 49 to 56 ms against 32 to 34, and proofs took 1.4 to 2.3 times
  as long. The table of promises said that neither slows.
- **Cause.** Such keys lie in one stripe, whose changes are applied on one thread. A run at depth 60 is never divided, which
  only a runtime whose keys are not hashes can reach.
- **Open.** The table now states what its test checks: the cost does not grow in proportion to the number of hashed keys.
  Parallel application and deeper runs were not built.
- **Tests.** `a_block_or_proof_hashes_few_of_many_ground_keys`; `test_keys_with_a_common_prefix_do_not_slow_blocks`, expected to fail.
