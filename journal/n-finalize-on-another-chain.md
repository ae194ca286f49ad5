# `finalize_block` gave a wrong error once another chain had its height

- **Found by** a model-run review of the clients, and then reproduced.
- **Symptom.** If the same block had committed on a rival of its parent, the Rust client submitted it and returned
  `InvalidResponse` instead of the documented `UnknownVersion`. Python's `finalize_proposal` left `has_final_rival`
  false if that commit came just after the coordinator's refusal.
- **Cause.** Both compared the parent only if it was the last committed block.
- **Fix.** Both fetch the committed header that decides it.
- **Tests.** `finalizing_a_block_that_another_chain_has_committed_gets_unknown_version`,
  `test_proposal_has_a_final_rival_if_another_chain_passes_it_after_the_refusal`.
- **Cost.** One query, only after a refusal at a committed height.
