# Recoveries, exports and elections ignored what the children of a split know

**Found by** a model-run test of the operator's tools.

**Symptom.** The children of an unfinished split had copied height 40, and the remaining parents had 10. `kiroa recover` printed the children as unreachable, started at 10 without
`--accept-data-loss`, and advised emptying them. An export ended at 10. With an old disk in the sole parent, an election let a rival replace block 11.

**Cause.** All three took their witnesses from the parents' layout. A child counted only in a survey, and only through a gauge that a restart resets.

**Fix.** A survey adds the watermarks of the other layout to its known versions. An election records each child's watermark and announced version, unless the parents are sealed, when the
children may have commits of their own. Without verified voters, it waits for the children's answers as long as for those of the shards. An active leader steps down if a child knows a later commit.

**Test.** `child_of_an_unfinished_split_is_a_witness_for_an_export_a_recovery_and_an_election`.

**Cost.** While a child is down, an election after a restart of the parents takes up to 2 s longer.
