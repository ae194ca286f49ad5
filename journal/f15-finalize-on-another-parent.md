# F15: `finalize_block` committed a block on another parent

- **Found by** a model-run test of the clients.
- **Symptom.** After a rival of a proposal's parent had committed, the call committed the block and then
  returned an error.
- **Cause.** A submission does not name its parent, and the client compared the version only after the commit.
- **Fix.** Before it submits, the Rust client requires that the committed version and the block hash derive
  the named version. Otherwise it returns `UnknownVersion` with `has_final_rival`, or `HeightGap` if the
  parent is not committed. Python leaves the submission to its caller, so `finalize_proposal` sets
  `has_final_rival` by the same check.
- **Tests.** `finalizing_a_block_whose_parent_lost_commits_nothing`,
  `test_proposal_whose_parent_lost_has_a_final_rival`.
- **Cost.** One status call when a proposal is lost.
