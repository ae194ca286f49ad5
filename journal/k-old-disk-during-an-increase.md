# K4: an old disk elected alone while `min_tolerance` was low

**Found by** a review, and shown on processes by a model-run test of membership changes.

**Symptom.** A partition had grown from one replica to three. Either `kiroa cluster wait` had not run yet, or a decrease had been set and cancelled. After a power cut, the first replica returned with
a disk from its time alone, elected alone, and replaced acknowledged blocks.

**Cause.** Only `min_tolerance` told an election that an old disk may hold a smaller set. It cannot rise before the records do, because that smaller set may still be the real one and must be able to restart.

**Fix.** The coordinator's target tells it that the tolerance is rising. Answers that would be no quorum at the target's tolerance count only once every replica that can have a later record has answered too,
even empty. Either one of them shows that record, or none is durable. Admissions, recoveries and exports use the same rule.

A leaving replica may have exited for good, so it cannot always be awaited. Under protocol 7, a decrease writes its revision beside each replica that it removes, in `removals`. A replica exits only after a record of that
revision is durable, so it is awaited exactly while the latest record is older.

| option | verdict |
|---|---|
| Raise `min_tolerance` at once | A sole replica that restarts before its promotion would never elect again. |
| Restore `min_tolerance` when a decrease is cancelled | The command cannot know whether a host has loaded the decrease. The same deadlock follows if one has. |
| Lower it only in `wait` | Every decrease would need two publications, and a later cancellation has the same window. |
| Store only the revision of the last completed change | It covers the decrease but not the increase. |
| Await a leaving replica if its index is above all of the record's | The first attempt, which needed no new key. Seeds 142 and 3373 of that time never elected again: a decrease had taken effect, its replicas had exited, and every node restarted during the next increase. |
| Wait only for the target's replicas | After a cancelled decrease those are new and empty, and the leaving ones have the blocks. |

**Tests.** `p3_old_disk_does_not_elect_alone_during_an_increase_or_after_a_cancelled_decrease` on processes, and the tests of `crates/types/src/quorum.rs`.
`restored_sole_voter_does_not_elect_alone_after_an_increase_of_the_tolerance` required the election with `min_tolerance = 0` and silent peers, which is this bug. It now requires it with empty peers, and forbids it with silent ones.
`wait_names_a_new_replica_that_does_not_run_and_raises_no_tolerance` required a commit after the sole voter's restart beside a verified learner and a silent new replica. Those answers are also what an old disk gives beside a lagging
voter, after the third has committed with the current disk. It now requires the refusal, and the commit after the cancellation. Making the final record wait for every new voter would tell the two apart, but the loss of one would then leave
a joint record that nothing can cancel.

**Cost.** If the old voters restart during an increase, commits wait until the new replicas run, or the increase is cancelled. A Rust program of the previous release cannot read a
`cluster.toml` with `removals`, which it has from a decrease until `wait`.

## The four cases that this left

A review of the fix found them, each as an expected failure in `crates/config/tests/old_disks.rs`. All had one cause: an exception to "await every replica that can have a later record".

| an old disk elected alone | exception | fix |
|---|---|---|
| after a move or removal during an increase | Only a decrease wrote `removals`. | One function makes a replica leave, and writes its revision. |
| under protocol 6, after a cancelled decrease | A leaving replica without a revision was not awaited. | It counts as removed in the file's own revision, which is an upper bound. That also covers files that `71430b70` has edited. |
| between a recovery and `wait` | Every record with the lost replicas as learners was exempt. | Only the installed record is, which the first leader replaces at once. |
| from an increase in a recovered history | Its learners looked like those lost replicas. | The same. |

A move often replaces a dead host. A leaving replica stayed a learner until the whole target was verified, so a restart during that copy would have awaited the dead host. While the tolerance rises, the leader now drops a silent leaving learner.

| option | verdict |
|---|---|
| Under protocol 6, refuse an increase beside a leaving replica | It forbids the cancellation of a decrease and the replacement of a dead new host, and does not cover existing files. |
| Let the recovery publish its survivors as the target | It breaks the documented step "start them empty and run `wait`", and partitions can have different numbers of survivors. |
| Promote the lost replicas only after `wait` | The old disk still elects alone, and the partition has one voter for longer. Only the promise would change. |
| Store the lost replicas in `cluster.toml`, and exempt those | It fixes the fourth case only. |

**No fix keeps the survivor's restart free.** A survivor that restarts while its lost peers are off, and its old copy after they have rejoined, voted and gone silent, have the same files and get the same answers. If the first
elects, so does the second. So the restart now waits, as in any increase.

**Tests.** Those of `old_disks.rs`, `p3_copy_of_a_sole_survivor_cannot_elect_before_the_change_is_complete`, `restarted_sole_survivor_continues_after_a_decrease_or_another_recovery` and
`sole_voter_restarts_during_an_increase_without_a_silent_learner_that_was_moved`. `survivor_of_a_recovery_needs_no_lost_replica_but_those_of_a_later_increase` required the third bug, and is reversed as
`p3_survivor_of_a_recovery_needs_the_lost_replicas_after_its_first_election`. The test of the third case used the installed record, and now uses its successor. The changes only remove quorums, and the
Stateright model has no target, so it is unchanged.

**Cost.**

- After a recovery that lowered `min_tolerance`, a restart of the survivors stops commits until the others answer, or the operator runs `set-replicas` or `kiroa recover`. Neither loses a block.
- Under protocol 6, if the old voters restart during an increase before any leader has recorded the latest revision, they also await a replica that has already left. Cancelling the increase ends that.
- `removals` now also appears after a move.

## A copy from before the first election

The first election after a recovery cannot await the lost replicas, so a copy of the installed disk passes for the survivor until `wait` has raised `min_tolerance`. This was called inherent, but the coordinators' disks can refute it.

**Cause.** A coordinator stores [the first commit](n-unused-marker-restarts-history.md) of each history. After a recovery that was a block which the installed disk holds, so it proved nothing.

**Fix.** In a recovered history, the stored commit must be above the `required_height` of the records, which is at least the installed height. A coordinator replaces a lower one at the next commit.

**Rejected.** Storing the installed height in `cluster.toml` needs a new key, which programs of `71430b70` refuse.

**Test.** `p3_copy_from_before_the_first_election_is_refused_after_every_node_has_restarted`.

**Cost.** In a recovered history, one small write after each election or change of the voters. Only a process's first write delays a result.

**What remains** is inherent, as for an unused marker: if all nodes restart and no coordinator with that record answers, every running node is as at the first election.
