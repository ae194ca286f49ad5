//! Random scenarios.

use kiroa_simulator::{Scenario, run_scenario, run_seeds, trace_scenario};

use crate::support::{assert_counters_occur, assert_run_passes, draw_base_scenario};

const SEED_COUNT: u64 = 3750;

/// Every kind of fault, check and recovery path that the seeds must exercise.
const REQUIRED_COUNTERS: &str = "
    fault.clean_stop fault.client_cut fault.rate_limit fault.starvation frame.delayed
    check.cadence_under_faults check.logged_version check.quorum_holds_commits fault.client_crash
    frame.rate_limited fault.slow_disk
    check.commit_durable check.committed_result check.epoch_start check.lost_disk_recovered
    check.progress_under_faults check.proof check.proposal_absent_from_disks check.read_reply
    check.speculative_result check.staged_version check.transaction_inputs
    check.deep_lookback check.record_inputs check.shallow_lookback node.serial_blocks
    client.abandonment client.finalization client.preloaded_block client.replaced_block
    client.resubmitted_committed_block client.rival_proposal client.timeout
    client.forwarded_block client.supplied_run client.takeover_request client.uploaded_block
    disk.corrupt disk.foreign disk.full disk.old disk.power_loss disk.sync_error disk.wiped
    disk.write_error stop.damaged_disk stop.disk_error stop.foreign_disk
    error.abandoned error.batch_unavailable error.busy error.conflicting_block error.no_usable_shard
    error.not_active error.not_retained error.partition_unavailable error.stale_partition
    error.timeout error.unknown_version
    fault.crash fault.during_checkpoint fault.during_log_write fault.during_recovery
    fault.in_mid_block fault.one_way_link fault.pause fault.power_loss_of_all_nodes fault.replay
    fault.replay_after_restart fault.stalled_jobs fault.long_job check.previous_protocol fault.two_way_link
    frame.data_path_blocked frame.duplicated frame.connection_stalled frame.lost frame.partitioned
    frame.reordered frame.repeated_late frame.stalled frame.tail_delayed
    node.attempt_retries node.catch_up_records node.catch_up_snapshots node.checkpoints
    node.dependency_messages_sent node.early_hashings node.fence_messages.duplicate node.fence_messages.early
    node.fence_messages.foreign node.fence_messages.stale.six_blocks_late node.link_route_switches node.link_relayed_messages
    node.prepared_keys node.prepared_slices node.stored_key_misses node.stored_reads
    node.read_hedges node.rejected_directives node.relocated_transactions
    unexpected.altered_duplicate unexpected.invalid_live_attempts
    unexpected.control unexpected.failure_report unexpected.future_attempt
    unexpected.invalid_content unexpected.misrouted unexpected.old_epoch
    unexpected.other_base_version unexpected.other_block unexpected.other_plan
    unexpected.other_shard unexpected.receiver_role unexpected.relabelled_attempt
    unexpected.sender_role unexpected.slice_out_of_range
    move.coordinator move.replica move.shard membership.completed_change membership.replica_count
    membership.spares record.demotion record.higher_tolerance record.lower_tolerance record.promotion
    record.replacement check.election_under_joint_record check.new_replica_verified check.removal
    stop.removed fault.at_verification fault.during_installation fault.during_membership_change
    recovery.copy recovery.interrupted recovery.lost_block recovery.published recovery.repeated
    check.recovery_keeps_commits frame.of_replaced_history
    disk.corrupt_segment disk.failed_segment_reads node.bucket_reads node.merged_bytes
    node.repaired_segments node.paged_reads
    split.completed check.seal check.election_under_seal check.retirement fault.during_handover
    rules.scheduled rules.block_of_version_2 stop.outdated_rules
    client.batch_manifest check.early_values node.early_read_hits node.early_read_misses node.early_record_hits
    node.batch_summary_hits node.batch_summary_misses node.compared_blocks node.skipped_summaries
    node.shared_verdicts
    node.handovers node.processor_probes node.bound_templates node.short_requests node.template_misses
    node.link_duplicate_messages node.link_expired_messages error.rules_unavailable
    run.beyond_tolerance run.recovered";

/// P1 to P5.
#[test]
fn random_scenarios_keep_every_promise_and_exercise_every_fault() {
    let thread_count = std::thread::available_parallelism().unwrap().get();
    let summary = run_seeds(0..SEED_COUNT, thread_count, |_, _| ());
    assert!(
        summary.failures.is_empty(),
        "replay with `kiroa simulate --seeds SEED --verbose`: {:#?}",
        summary.failures
    );
    assert_counters_occur(
        &summary.coverage,
        &REQUIRED_COUNTERS.split_whitespace().collect::<Vec<_>>(),
    );
}

/// P1 and P2: with mixed rules, the reference predicts no read, input or speculative result.
#[test]
fn seeds_with_mixed_rules_pass_every_check_with_equal_rules() {
    let seeds = (0..SEED_COUNT).filter(|&seed| Scenario::from_seed(seed).are_rules_mixed);
    let seeds = Vec::from_iter(seeds);
    let thread_count = std::thread::available_parallelism().unwrap().get();
    std::thread::scope(|scope| {
        for (index, chunk) in seeds.chunks(seeds.len().div_ceil(thread_count)).enumerate() {
            let run_chunk = move || {
                for &seed in chunk {
                    assert_run_passes(&draw_base_scenario(seed));
                }
            };
            // A failure's trace is named after its thread.
            let builder = std::thread::Builder::new().name(format!("equal_rules_{index}"));
            builder.spawn_scoped(scope, run_chunk).unwrap();
        }
    });
}

#[test]
fn seed_replays_exactly_with_and_without_a_trace() {
    let mut digests = std::collections::BTreeSet::new();
    for seed in 0..40 {
        let report = run_scenario(&Scenario::from_seed(seed));
        let mut trace = Vec::new();
        assert_eq!(
            trace_scenario(&Scenario::from_seed(seed), &mut trace),
            report,
            "seed {seed}"
        );
        assert!(!trace.is_empty());
        assert!(digests.insert(report.digest));
    }
}
