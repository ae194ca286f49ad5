# F108: `kiroa recover` ignored the silent children of a split

**Found by** a model-run test of membership changes.

**Symptom.** A parent was down while its children took over. Later only that parent answered. Without `--accept-data-loss`, the command started a history at height 10 of 40,
and told the operator to empty the children, which had the only copies.

**Cause.** Absent children were an objection only if an answering parent had the seal. A seal needs only a majority, so its absence from fewer answers than a quorum shows nothing.

**Fix.** If the first parent has no quorum, the children that have not answered are an objection, `UnknownLayout`, for a recovery and for an export. It lapses if all replicas of one child answer without a serving record.

| option | verdict |
|---|---|
| Object only to silent children, not to stopped ones | The command would still advise emptying the only copies after a plain power cut. `cluster.toml` says that a split is in progress, so the doubt is known. |
| Accept a quorum of one child with pending records as proof | A pending record of an earlier target can name other voters than the origin. |

**Test.** `absent_children_are_an_objection_unless_a_quorum_of_the_first_parent_has_no_seal_p3`.

**Cost.** A recovery of the parents during a split needs `--accept-data-loss` unless all replicas of some child answer. They may answer empty.
