//! Blocks whose batches reach the shards ahead of them.

use std::time::Duration;

use kiroa_protocol::Stage;
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, LatencyLimit, Scenario, Trigger, Workload, run_scenario,
};
use kiroa_types::NodeId;

use crate::{
    healthy_cluster::{build_healthy_scenario, collect_errors},
    support::{assert_scenario_passes, millis},
};

fn build_preloading_scenario() -> Scenario {
    let mut scenario = build_healthy_scenario(1, 3);
    scenario.client.preload_probability = 1.0;
    scenario
}

#[test]
fn every_preloaded_block_commits_by_reference_without_a_fault() {
    // A block that is submitted together with its batches can overtake one, and is rightly refused.
    let mut scenario = build_preloading_scenario();
    (
        scenario.client.preload_lead_probability,
        scenario.client.preload_lead,
    ) = (1.0, millis(1));
    let (_, errors) = collect_errors(scenario, "client.preloaded_block");
    assert_eq!(errors, [""; 0]);
    let (_, errors) = collect_errors(build_preloading_scenario(), "client.preloaded_block");
    assert!(
        errors.iter().all(|it| it == "batch_unavailable"),
        "{errors:?}"
    );
}

#[test]
fn restart_of_a_shard_with_a_preloaded_batch_causes_only_batch_unavailable() {
    let mut scenario = build_preloading_scenario();
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let restart = Fault::new(millis(1000), millis(1), NodeId::Shard(1), crash);
    scenario.phases[1].faults = vec![restart.with_trigger(Trigger::Stage(Stage::Received))];
    let (_, errors) = collect_errors(scenario, "client.preloaded_block");
    assert_eq!(errors, ["batch_unavailable"]);
}

#[test]
fn preloaded_batches_read_by_digest_and_send_fewer_bytes_after_their_ordering() {
    let [with_keys, without_keys] = [1, usize::MAX].map(|min_stored_key_count| {
        let mut scenario = build_preloading_scenario();
        scenario.client.preload_lead = millis(20);
        scenario.options.shard.min_stored_key_count = min_stored_key_count;
        assert_scenario_passes(scenario, &["node.prepared_slices"])
    });
    assert!(with_keys.get_count("node.stored_reads") > 0);
    assert_eq!(without_keys.get_count("node.stored_reads"), 0);
    assert!(with_keys.get_count("node.prepared_keys") > 0);
    let [with_keys, without_keys] =
        [with_keys, without_keys].map(|it| it.get_count("run.block_message_bytes"));
    assert!(
        with_keys < without_keys,
        "{with_keys} of {without_keys} bytes"
    );
}

/// Returns a scenario whose batches arrive `lead_ms` before their blocks. Few have the fee recipient.
fn build_lead_scenario(lead_ms: u64) -> Scenario {
    let mut scenario = build_preloading_scenario();
    scenario.client.preload_lead = millis(lead_ms);
    if let Workload::Generated(profile) = &mut scenario.workload {
        profile.max_transactions = 20;
    }
    scenario
}

#[test]
fn most_slices_use_an_early_summary_and_early_values_although_the_seed_changes() {
    let mut scenario = build_lead_scenario(20);
    scenario.options.coordinator.chains_per_seed = 2;
    scenario.client.batch_manifest_probability = 0.5;
    let (coverage, errors) = collect_errors(scenario, "node.compared_blocks");
    for name in ["batch_summary", "early_read"] {
        let [hit_count, miss_count] =
            ["hits", "misses"].map(|it| coverage.get_count(&format!("node.{name}_{it}")));
        assert!(
            hit_count > miss_count,
            "{name}: {hit_count} hits, {miss_count} misses"
        );
    }
    for name in ["node.skipped_summaries", "node.early_record_hits"] {
        let counts = [name, "node.prepared_slices"].map(|it| coverage.get_count(it));
        assert!(2 * counts[0] > counts[1], "{name}: {counts:?}");
    }
    assert_eq!(errors, [""; 0]);
}

/// A block commits between the early reads of a batch and the batch's own block.
#[test]
fn p2_early_values_of_an_older_version_are_not_used() {
    let mut scenario = build_lead_scenario(20);
    scenario.client.burst_length = 4;
    if let Workload::Generated(profile) = &mut scenario.workload {
        profile.account_count = 8;
    }
    assert_scenario_passes(
        scenario,
        &["node.early_read_hits", "node.early_read_misses"],
    );
}

#[test]
fn manifest_commits_without_an_error_although_a_shard_loses_the_batch_that_it_summarized() {
    let mut scenario = build_lead_scenario(20);
    scenario.client.batch_manifest_probability = 1.0;
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let restart = |start| {
        Fault::new(millis(start), millis(1), NodeId::Shard(1), crash.clone())
            .with_trigger(Trigger::Stage(Stage::Received))
    };
    scenario.phases[1].faults = [1000, 4000, 7000].map(restart).into();
    let (coverage, errors) = collect_errors(scenario, "node.batch_summary_hits");
    assert!(coverage.get_count("client.supplied_run") > 0);
    assert_eq!(errors, [""; 0]);
}

/// Only the shards with the largest batches are still verifying when a block is assigned.
#[test]
fn p1_idle_shards_verify_a_part_of_a_late_batch_while_shards_restart() {
    let mut scenario = build_lead_scenario(20);
    scenario.hardware.verification_time = millis(4);
    scenario.hardware.core_count = 1;
    scenario.options.shard.verification_chunk_transactions = 1;
    scenario.options.shard.unshared_chunk_count = 1;
    let restart = |(start, shard)| {
        let crash = FaultKind::Crash(DiskOutcome::Intact);
        Fault::new(millis(start), millis(1), NodeId::Shard(shard), crash)
            .with_trigger(Trigger::Stage(Stage::Verified))
    };
    scenario.phases[1].faults = [(1000, 0), (4000, 1), (7000, 2)].map(restart).into();
    assert_scenario_passes(scenario, &["node.shared_verdicts", "fault.crash"]);
}

/// A known issue; see docs/known-issues.md. Of 16 batches that are spread evenly over 300 ms, the last
/// leaves 19 ms before the ordering. Here every batch does, and takes up to 60 ms to verify.
#[test]
#[should_panic(expected = "late batches delay the commit")]
fn block_commits_as_soon_after_its_ordering_if_its_batches_are_late() {
    let measure_latency = |lead_ms| {
        let mut scenario = build_lead_scenario(lead_ms);
        if let Workload::Generated(profile) = &mut scenario.workload {
            profile.max_transactions = 200;
        }
        scenario.hardware.verification_time = Duration::from_micros(600);
        scenario.options.shard.verification_chunk_transactions = 8;
        (
            scenario.client.window,
            scenario.client.preload_lead_probability,
        ) = (1, 1.0);
        scenario.phases[1].duration = millis(30_000);
        scenario.phases[1].latency_limit = Some(LatencyLimit {
            start: Duration::ZERO,
            max_latency: millis(1000),
            is_between_commits: false,
        });
        let report = run_scenario(&scenario);
        assert_eq!(report.violation, None);
        let latencies = report.block_latencies;
        latencies.iter().sum::<Duration>() / latencies.len() as u32 - millis(lead_ms)
    };
    let [early, timely, late] = [300, 75, 19].map(measure_latency);
    assert!(
        timely <= early * 5 / 4,
        "{timely:?} with a lead of 75 ms, and {early:?} with 300 ms"
    );
    assert!(
        late <= early * 5 / 4,
        "late batches delay the commit: a mean of {late:?} instead of {early:?}"
    );
}
