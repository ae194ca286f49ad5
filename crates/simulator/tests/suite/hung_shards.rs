//! Shards whose jobs hang while they still answer heartbeats and probes.

use kiroa_coordinator::Overlap;
use kiroa_protocol::JobClass;
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Scenario, TrafficProfile,
    Workload,
};
use kiroa_types::{
    NodeId::{self, Coordinator, Shard},
    Topology,
};

use crate::support::{
    assert_run_passes, assert_scenario_passes, build_scenario, build_topology, millis, name_replica,
};

const HANG: FaultKind = FaultKind::StallJobs(Some(JobClass::Critical));

/// Seed 73017654 at `3e42cad`. A probe must run a critical job, or the hung shards keep returning.
#[test]
fn serial_slice_leaves_two_hung_shards_for_the_only_healthy_one() {
    let stall = FaultKind::StallJobs(Some(JobClass::Critical));
    let faults = [
        (10, NodeId::Coordinator(0), FaultKind::Pause),
        (18, NodeId::Shard(0), FaultKind::isolate_nodes()),
        (47, NodeId::Shard(1), stall.clone()),
        (53, NodeId::Shard(2), stall),
    ];
    let create_fault =
        |(start_ms, node, kind)| Fault::new(millis(start_ms), Fault::WHOLE_PHASE, node, kind);
    let faults = faults.map(create_fault).into();
    let mut scenario = build_scenario(build_topology(2, 4, 2, 1), millis(60), faults);
    scenario.phases[1].required_block_count = 4;
    scenario.options.coordinator.overlap = Overlap::Windows;
    scenario.options.coordinator.pipeline_depth = 4;
    scenario.options.coordinator.min_slice_transactions = 3;
    scenario.options.coordinator.max_hops = 1;
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 3,
        idle_account_count: 100,
        max_transactions: 2,
        min_fee: 0,
        chain_probability: 0.95,
        sweep_probability: 0.6,
    });
    (scenario.client.interval, scenario.client.window) = (millis(60), 1);
    scenario.client.timeout = millis(200);
    scenario.client.preload_probability = 0.9;
    scenario.client.upload_probability = 1.0;
    (scenario.latency, scenario.job_delay) = (millis(1), millis(1));
    scenario.hardware.verification_time = millis(2);
    for seed in 0..200 {
        scenario.seed = seed;
        assert_run_passes(&scenario);
    }
}

/// Returns a scenario that must commit 4 blocks of dependent transactions under `faults`, each of
/// which starts at its time in milliseconds and never ends.
fn build_lasting_scenario(topology: Topology, faults: Vec<(u64, NodeId, FaultKind)>) -> Scenario {
    let create_fault =
        |(start_ms, node, kind)| Fault::new(millis(start_ms), Fault::WHOLE_PHASE, node, kind);
    let faults = faults.into_iter().map(create_fault).collect();
    let mut scenario = build_scenario(topology, millis(60), faults);
    scenario.phases[1].required_block_count = 4;
    scenario.options.link.max_control_bytes = 300;
    scenario.options.coordinator.min_slice_transactions = 1;
    scenario.options.coordinator.backlog_per_lookback_block = 1;
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 5,
        idle_account_count: 100,
        max_transactions: 12,
        min_fee: 0,
        chain_probability: 0.95,
        sweep_probability: 0.2,
    });
    (scenario.client.interval, scenario.client.window) = (millis(25), 1);
    (scenario.latency, scenario.job_delay) = (millis(1), millis(3));
    scenario
}

fn drop_frames(peers: NodeSet, is_inbound: bool, filter: FrameFilter) -> FaultKind {
    FaultKind::Link {
        peers,
        is_inbound,
        is_outbound: !is_inbound,
        filter,
        action: FrameAction::Drop,
    }
}

fn assert_seeds_pass(mut scenario: Scenario, seed_count: u64) {
    for seed in 0..seed_count {
        scenario.seed = seed;
        assert_run_passes(&scenario);
    }
}

/// Seed 92035388 at `f5d1747`: the two hung shards took turns as the serial executor, and each was
/// given twice as long as the last.
#[test]
fn serial_executor_reaches_the_only_working_shard_in_bounded_time() {
    let faults = vec![
        (52, Coordinator(0), FaultKind::StallJobs(None)),
        (50, Shard(0), HANG),
        (58, Shard(1), HANG),
        (49, name_replica(0, 1), FaultKind::isolate_nodes()),
        (
            34,
            name_replica(1, 2),
            drop_frames(NodeSet::Shards, true, FrameFilter::All),
        ),
    ];
    let mut scenario = build_lasting_scenario(build_topology(2, 3, 2, 3), faults);
    scenario.options.coordinator.overlap = Overlap::Windows;
    scenario.options.coordinator.lookback_depth = 2;
    scenario.hardware.verification_time = millis(2);
    scenario.client.forwarding_probability = 1.0;
    scenario.progress_timeout = millis(8000);
    assert_seeds_pass(scenario, 100);
}

/// Seed 92085797 at `f5d1747`: the same among 13 shards, beside a standby that cannot take over.
#[test]
fn leader_without_a_standby_commits_on_three_working_shards_of_thirteen() {
    let crash = FaultKind::Crash(DiskOutcome::PowerLoss);
    let faults = vec![
        (
            27,
            Coordinator(1),
            drop_frames(NodeSet::All, true, FrameFilter::All),
        ),
        (26, Shard(0), HANG),
        (37, Shard(1), HANG),
        (34, Shard(2), FaultKind::Pause),
        (
            13,
            Shard(3),
            drop_frames(NodeSet::All, true, FrameFilter::DataPath),
        ),
        (58, Shard(6), crash.clone()),
        (2, Shard(7), FaultKind::StallJobs(None)),
        (3, Shard(8), FaultKind::Pause),
        (
            18,
            Shard(9),
            drop_frames(NodeSet::All, false, FrameFilter::All),
        ),
        (59, Shard(11), crash),
        (
            33,
            Shard(12),
            FaultKind::StallJobs(Some(JobClass::Background)),
        ),
    ];
    let mut scenario = build_lasting_scenario(build_topology(2, 13, 1, 3), faults);
    scenario.options.coordinator.pipeline_depth = 4;
    scenario.options.coordinator.lookback_depth = 0;
    (scenario.client.window, scenario.client.timeout) = (4, millis(300));
    scenario.client.upload_probability = 0.5;
    scenario.client.replacement_probability = 0.6;
    scenario.job_delay = millis(10);
    scenario.progress_timeout = millis(8000);
    assert_seeds_pass(scenario, 100);
}

/// Seed 92093049 at `f5d1747`: the leader's own jobs hang, and a client's rival blocks end its
/// epochs before it gives up its lease.
#[test]
fn hung_leader_that_keeps_electing_itself_is_replaced() {
    let faults = vec![
        (9, Coordinator(0), FaultKind::StallJobs(None)),
        (25, Shard(0), HANG),
        (47, Shard(1), HANG),
        (33, Shard(2), FaultKind::Pause),
        (9, Shard(4), FaultKind::Crash(DiskOutcome::PowerLoss)),
        (
            44,
            Shard(8),
            FaultKind::affect_links(NodeSet::Replicas, FrameFilter::All, FrameAction::Drop),
        ),
        (2, Shard(9), FaultKind::StallJobs(None)),
        (
            3,
            Shard(10),
            drop_frames(NodeSet::Replicas, false, FrameFilter::All),
        ),
        (31, name_replica(0, 1), FaultKind::Pause),
        (21, name_replica(1, 1), FaultKind::isolate_nodes()),
    ];
    let mut scenario = build_lasting_scenario(build_topology(2, 11, 2, 3), faults);
    scenario.phases[1].noise.tail_delay = 0.01;
    scenario.options.coordinator.pipeline_depth = 1;
    scenario.options.shard.max_preloaded_bytes = 8192;
    let client = &mut scenario.client;
    (client.interval, client.timeout) = (millis(91), millis(397));
    (client.speculation_probability, client.preload_probability) = (0.8, 0.9);
    (client.forwarding_probability, client.upload_probability) = (1.0, 1.0);
    client.replacement_probability = 0.6;
    scenario.progress_timeout = millis(15_000);
    assert_seeds_pass(scenario, 40);
}

/// The serial executor of a block that reads at its base gets a backup, like any slice.
#[test]
fn failed_serial_executor_costs_no_retry() {
    for kind in [
        HANG,
        FaultKind::Pause,
        FaultKind::Crash(DiskOutcome::Intact),
    ] {
        let mut scenario =
            build_lasting_scenario(build_topology(1, 8, 1, 1), vec![(30, Shard(0), kind)]);
        scenario.options.coordinator.lookback_depth = 0;
        scenario.client.preload_probability = 0.0;
        let coverage = assert_scenario_passes(scenario, &["node.backup_slices"]);
        assert_eq!(coverage.get_count("node.attempt_retries"), 0);
    }
}

/// Every shard needs seconds for a job, far above any timeout of the coordinator.
#[test]
fn serial_job_of_any_length_finishes() {
    for (execution_ms, lookback_depth) in [(100, 0), (100, 4), (1000, 4)] {
        let mut scenario = build_lasting_scenario(build_topology(1, 3, 1, 1), Vec::new());
        scenario.options.coordinator.lookback_depth = lookback_depth;
        scenario.client.window = 4;
        scenario.hardware.execution_time = millis(execution_ms);
        // A block has up to 12 transactions.
        scenario.progress_timeout += millis(4 * 12 * execution_ms);
        assert_scenario_passes(scenario, &["node.backup_slices"]);
    }
}

/// A backup executor hosts only some blocks of a chain, so the chain leaves its shard and returns.
/// The shard asserts that no job of the earlier instance reaches the later one (P1).
#[test]
fn serial_job_that_outlasts_its_chain_on_a_backup_shard_changes_no_result() {
    let create_pause = |index: u64| {
        let shard = Shard((index % 2) as u16);
        Fault::new(millis(150 * index), millis(120), shard, FaultKind::Pause)
    };
    let faults = (0..20).map(create_pause).collect();
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(3000), faults);
    scenario.phases[1].long_job_probability = 0.08;
    scenario.options.coordinator.lookback_depth = 0;
    scenario.client.query_probability = 0.0;
    for seed in 0..600 {
        scenario.seed = seed;
        assert_run_passes(&scenario);
    }
}
