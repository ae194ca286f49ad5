# An export wrote a given-up history that had a recovery of its own

**Found by.** Two model-run reviews of recovery. The case with an active coordinator was found during the fix.

**Symptom.** Replicas A and C had one or two recoveries and committed blocks 4 to 6. Older copies of A and B were then recovered
without C. Beside C, `snapshot export` wrote height 6 instead of 3, or with `--height 4` the given-up root, and exited with 0. It
refused `--height 3`, which both histories have. With an active coordinator, it wrote the blocks of a C that was cut off.

**Cause.** An epoch counted recoveries, which does not order two histories. A log that was a prefix of one with a later epoch passed
as lagging. `--height` compared no lineages, and the other path compared only the last 256. With an active coordinator, the export
compared no epochs.

**Fix.** A recovery's epoch now follows the coordinator's clock. The export accepts that order only from a majority of the partition.
Otherwise both logs must have the exported version, or it needs `--accept-data-loss`. Without a coordinator, both paths compare lineages
and fetch the older headers for it, and `--height` waits for starting replicas too. With one, the export leaves out each replica that
a recovery separates from the leader's epoch.

**Equal epochs and late replicas.** With an active coordinator, the export compared no lineages, and did not check a replica that first
answered after 1 s. It now reads a replica only once the leader, a majority or a confirmed replica has its committed version. Without a
coordinator, the voting replicas must have one lineage, and no majority may lack a committed block. Those disks are either a given-up
continuation or two old copies beside a current one, so the operator must stop one side. The tests are
`export_reads_nothing_from_a_rival_that_answers_only_after_the_survey` and `feed_and_export_leave_out_a_given_up_continuation_with_an_equal_epoch`.

**Tests.** `export_of_one_of_two_recovered_histories_needs_a_majority_or_a_common_height`,
`export_compares_the_lineages_of_replicas_with_equal_epochs`, `export_beside_a_leader_leaves_out_a_cut_off_replica_with_given_up_blocks`,
`export_refuses_to_select_between_the_histories_of_different_recoveries`.

**Cost.** Without a majority, a disk that only lags from between two recoveries causes the refusal too, as a model-run test of the
operator's tools showed: `export_without_a_majority_passes_over_a_disk_that_lags_since_an_earlier_recovery` is expected to fail. After a wrong
clock, the same two disks are the current log and its given-up continuation, so an export that accepts them can be wrong. The epochs of common blocks
could order some such pairs, but repeat after two wrong clocks, so the refusal stays. With a coordinator, each replica's confirmation takes a few requests. Without one, `--height` waits for missing and loading replicas as the other path does.
