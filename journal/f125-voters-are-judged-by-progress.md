# F125: a replica kept its vote as long as it answered

**Found by** model-run tests of storage, of membership and of the core. [A hung replay](n-disk-hangs-during-replay.md) had the same cause, and so had two leads and a slow replica
that was demoted and promoted five times on a 40 Mbit/s link.

**How it showed.** A replica whose reads or whose load hung stayed `voting` or `loading` without limit. The status named no single point of failure, `cluster wait` and `/readyz` passed, no spare replaced it,
and the clean stop of a second replica stopped commits.

**Cause.** The only sign of a useless replica was an overdue log write. Any other status renewed `responsive_at`.

**Fix.** The outcome is measured instead of each cause.

- The replica is *stalled* if it is loading or below the leader's watermark, and none of the counters that lead there has changed for 1 s (`state-service/src/progress.rs`). The former flag `is_log_stalled` carries that,
  so a leader of protocol 6 acts on it too. A load has no counter of its own, so its disk counts completed calls (`storage/src/disk/counting.rs`).
- A replica that advances, but takes 2 s to reach a committed height, *lags* (`protocol/src/commit_lag.rs`). It keeps its vote, because three voters with a slow one survive more than two.
  It is no redundancy, so the status shows a learner, and it is not ready.
- A replica that fails twice without catching up counts as silent until it has (`coordinator/src/replicas/liveness.rs`). That ends crash loops and flapping.
- A loading voter is silent in every quorum, so a peer's clean stop gets its demotion even while the load advances.

| rejected | why |
|---|---|
| A timeout for each disk call | A large sync of a checkpoint takes seconds beside a working log. It misses a job that never reaches the disk, and a replica without a path to its peers. |
| A timeout for each job | A large block on a slow disk would stall all replicas at once. A committed block is one that a majority has managed. |
| Promote only a replica that has caught up | Every return would prolong the time with two voters, in which the loss of one stops commits. Only a second failure has that effect now. |
| Treat every load as silence | The load of a large state would start a spare's copy after 60 s. |
| Use the new stall in a recovery's evidence | A recovery would leave out a replica that only computes for a second. |

**Wrong guesses.** The replica first measured its lag in every pass, so a cut-off one kept reaching the height that it already had. It now needs a current lease.
The first process test submitted two blocks, and the replica with hung reads kept up, because its peers sent it every bucket.

**Tests.** `hung_disks.rs` on processes, `replica_whose_reads_replay_or_load_hang_is_demoted_so_that_a_second_one_may_restart`, `replica_on_a_slow_link_keeps_its_vote_while_it_advances`, the two modules `progress`,
and a phase that seeds draw (`draw_stalls.rs`).

**Cost.** One atomic addition for each disk call, and one copy of the list of each batch of reads. `cluster wait` and a rolling restart wait for a replica that is over 2 s behind.

**Limits.** One computation of over 3 s on a replica that is behind demotes it. Hung reads show only once a block needs one. The simulator runs a job at once and then charges its reads,
so it shows no progress within a job, and demotes a replica on a slow disk that a real node would keep.
