# F109: an export trusted one verified replica

**Found by** a model-run test of earlier leads.

**Symptom.** No coordinator ran, and only a former spare, or a parent that had missed a split, answered. The export succeeded at height 10 of 40, without a warning.

**Cause.** `plan_export` had a quorum rule of its own: any verified replica. A replica stays verified after it has left the record, however old its state is.

**Fix.** Without an active coordinator, each partition needs a quorum by [the common rule](f132-one-quorum-rule.md). A verified voter in every majority, such as one of two, also suffices. Otherwise the export says that the height is unknown. An export
with `--height` needs none, because a committed header is right on any replica.

Requiring the replica to be a voter of its own record was rejected: a voter that was cut off before its demotion is one.

**Test.** `export_from_verified_replicas_needs_a_quorum_unless_it_has_its_height_p3`. The planted defect "an export takes any verified replica for a quorum" restores the bug.

**Cost.** With neither a coordinator nor a quorum, an export needs `--height` or `--accept-data-loss`.
