# The mutation check after the redesign

## Problem

The redesign rewrote the coordinator, the replica and the link layer, and added backups, which hide many
defects that used to cost a visible retry. A passing suite therefore no longer showed that the checks still
work. The first 36 mutations ([simulator](simulator.md#mutation-check)) had been applied by hand and could not
be repeated. Both the mutations and the review below are by a model that wrote none of the code under test.

## Results

`benchmarks/mutations/check_mutations.py --seeds 1000`, on `7e105bb` with the tests below. All 79 mutations are caught,
41 by a random seed and 38 by a named test. Seeds shift with any change to the
messages, so only the rules are stable. `assertion` is the test's own assertion.

| mutation | first failing seed, or test | rule |
|---|---|---|
| **fence** | | |
| early messages are dropped instead of buffered | `early_and_duplicate_messages_cause_no_retry` | assertion |
| no epoch check | seed 24 | P4 |
| a retired attempt's message goes to the session's live attempt | seed 3 | P2 |
| no session check | seed 3 | P2 |
| no `plan_hash` check | seed 3 | P2 |
| no slice range check | seed 8 | P4 |
| no duplicate check | seed 3 | P2 |
| older live attempts are installed | `p4_retry_starts_with_new_state_and_old_jobs_find_none` | assertion |
| invalid live attempts are installed | seed 3 | progress |
| a job's result needs only the attempt sequence | seed 125 | P4 |
| a new revision reuses the state of an equal sequence | `attempt_of_a_new_epoch_inherits_nothing_from_one_with_the_same_sequence` | P4 |
| the serial slice is valid outside a chain | `p5_serial_slice_is_valid_only_in_a_chain_and_not_for_a_summary` | assertion |
| **replica** | | |
| the log append skips its fsync | seed 0 | P3 |
| a version is reported as durable while its append runs | seed 1 | P3 |
| a failed append is ignored | seed 1 | P3 |
| staging with one contribution missing, in every partition | seed 2 | progress |
| the same, only in partitions without receipts | seed 4 | P4 |
| reads use the last logged version | seed 0 | P2 |
| lower epochs are accepted | seed 116 | responses |
| a restarted replica votes at once | seed 1 | P3 |
| an admitted replica votes before it has caught up | seed 1 | P3 |
| speculative versions are logged | seed 0 | speculation |
| promises are not logged | seed 1 | P3 |
| a promise is reported before its fsync | seed 34 | P3 |
| alignment keeps records above `start` | `alignment_truncates_only_the_records_above_start` | assertion |
| the old state is dropped when its replacement begins | `replica_that_copies_a_snapshot_keeps_its_state_while_another_disk_is_lost` | P5 |
| a begun transfer needs a leader | `empty_replica_finishes_a_begun_transfer_without_a_leader` | assertion |
| **coordinator** | | |
| a commit needs one replica less than a majority | seed 0 | P3 |
| a commit counts replicas of an older `log_epoch` | seed 6 | P3 |
| the best log is the longest, whatever its epoch | `p3_log_of_a_later_epoch_is_preferred_to_a_longer_one` | assertion |
| unverified replicas count as a voting majority | seed 9 | P3 |
| a restarted replica is admitted without confirming the epoch | seed 9 | P3 |
| a new incarnation inherits the old one's admission | seed 57 | P3 |
| refusals and latest reads skip the confirmation round | seed 44 | responses |
| an election adopts nothing above the watermark | seed 6 | P3 |
| **storage** | | |
| directories are never synced | seed 0 | P3 |
| the manifest and identity are not synced | seed 2 | P3 |
| recovery does not sync the log that it read | seed 48 | P3 |
| the header file is not synced | seed 2 | P3 |
| **backups** | | |
| retained messages are not resent to a new host | `backups_that_start_at_any_moment_send_the_same_messages` | assertion |
| a shard accepts a dependency from a sender that is no host | `reordered_repeated_stale_and_forged_messages_do_not_change_the_output` | assertion |
| the coordinator accepts a summary from a sender that is no host | `p5_only_a_host_supplies_a_summary` | assertion |
| differing outputs are accepted | `p1_differing_copy_stops_the_node_before_and_after_the_output_is_complete` | assertion |
| differing dependency messages are accepted | `first_copy_counts_and_a_different_one_is_a_divergence` | assertion |
| differing summaries are accepted | `p1_summary_that_differs_from_the_first_copy_is_a_divergence` | assertion |
| a backup gets no program | `starved_shard_or_replica_costs_no_slot` | cadence |
| **relays** | | |
| a relayed frame loses its origin | `cut_link_is_bypassed` | assertion |
| a relay drops the end-to-end acknowledgements | `cut_link_is_bypassed` | assertion |
| a relayed frame is acknowledged on the direct route | `cut_link_is_bypassed` | assertion |
| **health** | | |
| evidence is kept across epochs | `p5_suspicion_ends_when_the_coordinator_loses_its_epoch` | assertion |
| probes always pass | `only_prompt_probes_end_a_suspicion_and_a_flapping_shard_waits_longer` | assertion |
| no shard is ever suspected | `shard_or_replica_with_a_low_rate_costs_no_slot` | cadence |
| a suspicion never ends | seed 12 | progress |
| **admission** | | |
| no bound on the blocks in flight | `backlog_starts_only_within_the_bounds_on_blocks_and_bytes` | assertion |
| no bound on the bytes in flight | `backlog_starts_only_within_the_bounds_on_blocks_and_bytes` | assertion |
| a block above the byte bound never starts | `backlog_starts_only_within_the_bounds_on_blocks_and_bytes` | progress |
| the token bucket admits every backup | `token_bucket_holds_backups_near_a_tenth_of_the_work` | assertion |
| no bound on a shard's stored runs | `flood_of_runs_queues_a_bounded_number_of_jobs_and_bytes_p5` | assertion |
| **builds** | | |
| a commit needs no common build | `p1_commit_needs_one_build_or_an_equal_reexecution` | assertion |
| adoption needs no common build | `p1_block_that_partitions_logged_from_different_builds_is_not_adopted` | assertion |
| a replica follows an epoch without logging the adopted build | `p3_adopted_build_is_logged_before_the_new_log_epoch` | assertion |
| a shard executes an attempt of another build | `attempt_of_another_build_or_other_rules_is_refused` | assertion |
| a shard does not check the rules version | `attempt_of_another_build_or_other_rules_is_refused` | assertion |
| the coordinator selects shards with other rules | `p1_block_runs_on_one_build_that_has_its_rules` | assertion |
| **runs** | | |
| a slice takes any run of its size | seed 0 | P2 |
| a manifest may end inside a batch | `missing_repeated_and_reordered_runs_are_refused` | assertion |
| a whole batch may interrupt a split one | `missing_repeated_and_reordered_runs_are_refused` | assertion |
| the parts of a batch need not be contiguous | `missing_repeated_and_reordered_runs_are_refused` | assertion |
| **streams** | | |
| a block is accepted after a refusal on its stream | seed 6 | responses |
| a block overtakes an undecided one on its stream | seed 26 | responses |
| **restarts** | | |
| a token is confirmed to a second incarnation | `copy_from_a_clean_stop_never_votes_after_its_replica_has` | P3 |
| a clean-stop record counts without its holders | seed 9 | P3 |
| an admitted replica votes before its tokens are erased | `p3_admitted_replica_votes_only_after_the_holder_has_erased_its_token` | assertion |
| a stopping replica goes on voting | `p3_stopped_replica_reports_nothing_and_its_disk_votes_once_without_a_leader` | assertion |
| **lookback** | | |
| a slice uses a value although a block in between changed its key | seed 1 | P2 |
| the serial executor omits the credits in between | seed 1 | P2 |
| exports are planned one block short | seed 1 | P2 |
| a descendant survives its ancestor's retry | seed 17 | P2 |
| the serial executor keeps a retired attempt's changes | seed 0 | P2 |

The table joins four invocations, and the row of the epoch check is from `bf6c799`. The script's closing run
without mutations was interrupted in the first; the named tests and seeds 0 to 1,499 were run separately, and pass.
Interrupting a build once left a copy that did not link. The script reports that as `did not run`.

The serial executor's mutation has three edits, because the seed, the chain's key and the window each prevent it.

### After path probes

All 93 mutations were run again with `--seeds 1000`, in several invocations on `f441bb9` and `ce5f1bb` with the
tests below, and all are caught. The 14 new ones are the group `paths`, an adoption that waits for a lost disk,
and a verification that is queued only once. The highest first failing seed was 147. Four needed a second run:

| mutation | first result | change |
|---|---|---|
| no bound on the blocks in flight | It did not compile, although its text matched. `--dry-run` does not see that. | The edit covers the whole condition. |
| a path probe has no padding | A shard at 500 kbit/s is found without padding too. | The scenario of a capped leader catches it. |
| no path probe is sent | Frequent blocks expose a slow shard of two by themselves. | That scenario has a block every 600 ms. |
| a link that has just returned adopts its peer's relay | Both ends returned at the same moment. | The second end starts later. |

### After the correctness fixes

112 of 117 mutations were caught on `40eeb65`; the highest first failing seed was 515. The closing run without mutations
was stopped after those seeds had passed; `cargo test` covers the named tests. The other five are caught after these changes:

| mutation | first result | change |
|---|---|---|
| an adoption waits for a replica that lost its disk | A second check notices the lost source. | The edits disable both. |
| a rival replaces a block that lacks a preloaded batch | A second check protects the block. | The edits disable both. |
| no shard is ever suspected | Its scenario passed, but four others fail. | It names one of those. |
| a path probe has no padding | Its scenario passed, but another fails. | It names that one. |
| a cancelled query keeps its permits | The test hung. | Its query has a timeout. |

### After the membership records

The 11 `schedules` and 10 other mutations of rewritten code are caught on `893fdae`: 15 by their named tests, and 6 by
seeds up to 48. Those tests and seeds pass without a mutation. The other mutations were not run again.

The script needed 4 minutes for each mutation on a loaded machine, so this run used one scratch build in which an
environment variable selected the edit. One edit no longer compiled, two texts had moved and one test was gone.
Two mutations first seemed caught by a seed whose report was a [defect of the checker](replication-checks.md#defects-of-the-checker).

### After the failure detector and paged records

On `9d126483` the script finished 56 of the 129 mutations in 40 minutes of a loaded machine, and 55 are caught. Two more
were interrupted. It did not reach the others, nor its runs without a mutation; the simulator's suite passes on that change.

| mutation | result | now |
|---|---|---|
| no shard is ever suspected | Its scenario passes. | It names a unit test of the detector; at least eight fail. |
| invalid live attempts are installed | No seed failed in 14 core-minutes. Seed 3 once did, and why it no longer does is unknown. | A new test of the fence fails. |
| lower epochs are accepted | No seed failed in 11 core-minutes. Seed 116 once did. | It names a test of the replica, which fails. |

The texts of two mutations had moved. The corrected one for the bytes in flight was not run.

### All 146, at `76f4faac`

142 were caught. The named scenarios of the other four had stopped reaching their rule, probably because a later guard acts first; their traces were not read.
The scenarios stay, and each mutation now names a unit test that fails with it.

| mutation | now caught by |
|---|---|
| a new revision reuses the state of an equal sequence | the new `p4_attempt_of_a_new_epoch_does_not_inherit_the_state_of_an_equal_sequence` |
| promises are not repeated | the new `promise_counts_only_if_it_is_repeated_after_the_last_one_of_the_quorum`, without the mutation's second edit |
| a quorum ignores `min_tolerance` | `restored_sole_voter_does_not_elect_alone_after_an_increase_of_the_tolerance` |
| an election truncates records with the blocks | the new `election_that_drops_a_logged_block_keeps_the_voters` |

### Survivors of the first run

| mutation | survived | now caught by |
|---|---|---|
| retained messages are not resent to a new host | the test of backups, where the first hosts complete the output alone | the same test, which requires every backup to finish |
| evidence is kept across epochs | the scenario of the re-elected coordinator; probes and new statuses soon replace old evidence | a new unit test of the coordinator |
| the three of admission | 400 seeds; no seed limits the bytes, and nothing counted the attempts in flight | a new scenario |
| a summary from a sender that is no host; differing summaries | 400 seeds; injected copies from another shard have the right content | two new unit tests |
| a dependency from a sender that is no host | 400 seeds, for the same reason | an existing shard test |
| the best log is the longest | 400 seeds; it first failed at seed 1537 before the redesign | a new unit test |
| alignment keeps records above `start` | 400 seeds; it was seed 850 | an existing replica test |
| older live attempts are installed | 400 seeds; it was seed 4 | an existing fence test |

The last three were caught by random seeds before the redesign. Whether seeds above 400 still catch them is
unknown. The last is a real loss of the simulator's sensitivity; backups probably repair the state that it drops.

## Review of the changed fault tests

Every test and simulator check that changed or disappeared between `adf248b` and `2b16830` was compared with its replacement.

### Weakened, and made strict again

| test or check | what was lost | now |
|---|---|---|
| simulator: read replies | A reply could name any ancestor of the base. | It must name the version of its request. |
| simulator: `HeightGap` | An error for another height than the block's always passed. | It passes only on a stream, which repeats an earlier refusal. |
| `early_and_duplicate_messages_cause_no_retry` | Its text was unchanged, but a backup could now hide a dropped message. | It allows no backup either. |
| `election_proceeds_without_the_longest_log_if_its_replica_serves_no_peer` | It drops only catch-up messages, since a relay bypasses a cut. That keeps its purpose. | The original cut is a second test. |
| out-of-range slice 65535 | It became the serial executor's index and is no longer injected. | A fence test requires a chain for it, and refuses it in a summary. |
| `inconsistent_assignments_are_refused` | Four cases left with their fields, and the new fields had none. | Four cases cover backups, the chain and the placement count. |
| `evicted_batch_serves_its_running_attempt_and_is_then_missing` | The eviction under a running attempt. | Restored as its own test. |
| `replica_that_gave_up_its_state_finishes_the_transfer_without_a_leader` | Deleted, although an empty replica still has that code path. | Restored for an empty replica, with a mutation. |
| link: a stalled connection | The limit rose from 12 ms without a measured round trip to 20 ms with one. | A cold link has 12 ms again. It took 12.0001 ms until its first estimate of a round trip was halved. |
| `answer_avoids_the_connection_that_the_request_found_stalled` | It was deleted, and the first answer took 12 ms instead of 0.5 ms. | An answer takes the relay of its request. A test requires exactly the two hops, 1 ms. |
| link: probes while a fault is bypassed | The limit rose from 60 to 80. | It is 60 again; the most in any case is 27. |

### Still weaker

| test | change | verdict |
|---|---|---|
| `queued_verification_of_committed_and_abandoned_blocks_is_skipped` | The abandoned half is gone. | Runs belong to a height, so an abandoned proposal's runs are verified until it commits. That costs only CPU time, and the job bound is tested. |
| `unreachable_replica_is_reported_and_bypassed` | The status is requested instead of spontaneous. | The coordinator polls; the cadence scenarios bound the delay. |
| `wrong_genesis_is_refused` | It covers only the first load. | A restart no longer reads the genesis, which a new test requires. |
| the feeders' fallback in `bench` | Deleted with the feature. | The changelog says so, and `uploads.rs` tests the new feeders. |
| the 3,000 seeds of `cargo test` | 15% now draw lasting faults. | Restored: the test now runs 3,750 seeds, so 2,250 general seeds remain. |

### As strict or stricter

| test or check | reason |
|---|---|
| `job_that_outlives_its_aborted_attempt_changes_nothing` | It gained a fault and kept its counters. |
| `blocks_commit_after_15_of_16_shards_are_lost_in_mid_block` | Only the evidence that the fault had an effect changed. |
| `shards_that_fail_together_cause_few_retries` | The bound is the same in slices, and backups count too. |
| the same, after path probes | Its crash at a fixed time found a block in flight only by chance. It now also crashes at a dispatch, and only that half must show a backup. Both keep the bound. The author of the change wrote this row and the next. |
| two tests with pinned seeds | Any new message changes a seed's course. The foreign disk is now a scripted scenario, and the verification that a lower height needs is a unit test with a mutation. |
| `a_stalled_block_does_not_repeat_the_backlog_behind_it` | It allows no retry, where it allowed ten. |
| `program_without_assignment_reports_a_failure` | A program may now overtake its assignment; the backup test covers that. |
| `wrong_transactions_in_one_assignment_do_not_reach_the_retry` | Runs are named by digest, and a test offers another run of the same size. |
| the refusal of excess batches | Eviction replaced it. The flood test fails without the bound. |
| simulator: a voter's height | Only the disk of a clean stop, or a copy from before the next vote, is exempt. It has forgotten nothing. |
| simulator: recovery | Only seeds with mixed builds expect fewer than all shards. |
| simulator: receipts | The root is always checked, and the receipts whenever they are sent. |
| simulator: a chain's parent in a view | A shard's partial view may omit it, but the replicas' complete view is checked by the same rule. |
| process and API tests, the replica's lease test | They run on shorter timeouts. |
| `replica_that_copies_a_snapshot_keeps_its_state_while_another_disk_is_lost` | Its faults were replaced because it passed on the defective code. Its mutation is caught. |
| `client_gets_roots_and_snapshot_pieces` | It turns fragments off, and a new process test covers them. |
| simulator: lasting faults | A latency limit for every block replaces four commits within 30 s. Seeds with bursts keep the old rule. |
