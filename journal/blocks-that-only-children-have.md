# Blocks that only the children of a split had could not be saved

- **Found by** model-run tests of the core and of the operator's tools.
- **Symptom.** The remaining parents were old, and the pending children had later blocks in every partition. `kiroa recover` [objected](n-children-are-no-witnesses.md), but the only way on was
  `--accept-data-loss`, after which the operator had to empty the children.
- **Cause.** Recoveries and exports read only the layout in which blocks commit.
- **Fix.** Without a leader, `kiroa snapshot export --height` reads the children if only they have that height. `kiroa recover` names the highest such height before it plans.
  An export without a height still reads the parents, because pending children cannot show that no later block has committed.
- **Not tried.** A recovery of the pending children in place. It would complete the split without a seal, and need new objections to silent parents.
- **Test.** `recover_names_the_export_of_blocks_that_only_the_children_of_a_split_have`.
- **Cost.** Keeping those blocks takes an export and an import.
