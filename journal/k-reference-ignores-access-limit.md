# K16: the reference executed a block that every cluster refuses

**Found by** a review of the documents, which admitted it.

**How it showed.** A block with over 16,777,216 declared accesses got a root from `kiroa_reference`, and `invalid_request` from every cluster.

**Cause.** The limit was checked only on the planner's summaries.

**Fix.** Both executors declare the next block through one function, which checks its height and its accesses. `Reference::execute_block` now returns `RefusedBlock`, which wraps the earlier
`HeightError`. `DeclaredBlock::new` stays infallible, because its callers execute blocks that are already committed.

**Test.** `block_above_the_limit_of_accesses_is_refused`.
