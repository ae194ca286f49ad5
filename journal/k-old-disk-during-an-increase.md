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

**What remains.** Under protocol 6, or if it was moved, a leaving replica that the old record lacks is not awaited. A cancelled decrease is then protected only while a new replica is silent too.
A recovery that gave up replicas is exempt until `wait` has raised `min_tolerance`. Its survivor must restart without hosts that are gone, and a copy of it from that time looks the same.
In a recovered history, a copy from the middle of a later increase has the same record as well, so it is protected only by `wait`. Copies from before that increase are protected at once.

Each remaining case is an expected failure in `crates/config/tests/old_disks.rs`, which applies the quorum rule to what the editor writes. None of these fixes has been tried.

| test, after `p3_old_disk_` | fix to try | risk |
|---|---|---|
| `has_no_quorum_between_a_recovery_and_the_completion_of_the_change` | Let the recovery publish its survivors as the target, and the lost replicas as leaving. Regrowth is then an ordinary increase, and `is_reduced_by_recovery` can go. | The operator must start that increase. While the lost replicas rejoin by themselves, the survivor and its old copy give equal answers, so no rule can separate them. |
| `from_during_an_increase_has_no_quorum_in_a_recovered_history` | The same. Or store in `cluster.toml` the replicas that the recovery gave up, until `wait`, and exempt only those. | A new key, so only under protocol 7. Histories that were recovered without it need today's rule. |
| `has_no_quorum_after_a_move_during_an_increase` | Write `removals` for a move too. `remove_replica` omits it as well. | A move often replaces a dead host. If the sole voter restarted before a record of that revision, it would await that host until the increase is cancelled. |
| `has_no_quorum_after_a_cancelled_decrease_under_protocol_6` | Under protocol 6, refuse an increase while a decrease is incomplete. | A decrease could not be cancelled before the upgrade is complete. Protocol 6 cannot have `removals`. |

The first two fixes reverse assertions of `survivor_of_a_recovery_needs_no_lost_replica_but_those_of_a_later_increase`, unless its target names the lost replicas.
