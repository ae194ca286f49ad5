# A recovery refused to undo commits, or gave a wrong reason

**Found by** model-run readings of [the rollback](k24-recover-undoes-commits.md), and by simulator seed 59001747. None of these installed a wrong state.

| symptom | cause | fix | test |
|---|---|---|---|
| `cannot undo the blocks`, although the replica had them | A repair had moved them to `salvage`, and the survey asked only for the start of the log. | It reads them, as an export does. | `recovery_undoes_the_commits_that_a_repair_of_the_log_has_salvaged` |
| `do not have the committed state root` | A child of a split has no root for the old heights that it has copied, and the plan folded that placeholder. | Such a replica counts as unable to undo, whose error names the remedies. | `replica_without_its_root_at_the_rollback_height_cannot_undo_commits` |
| The seed's repeated recovery never finished. | The simulated operator had no rollback, so it did less than the command. | It has one under protocol 7. | `recovery_undoes_commits_also_if_it_is_interrupted_and_repeated` |

Undoing commits without a root was rejected, because nothing would verify that state. An export hashes the records of all partitions, so it can.

**Cost.** The survey reads the salvaged blocks that a replica must undo.
