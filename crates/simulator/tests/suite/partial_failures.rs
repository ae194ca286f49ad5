//! Slow nodes, broken links and overload, under which the cluster must keep its cadence.
//!
//! Blocks have about 100 transactions, so rates and CPU times are scaled by 200 to give the load
//! of blocks of 20,000.

use std::time::Duration;

use kiroa_protocol::{JobClass, Stage};
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, Hardware, LatencyLimit, NodeSet,
    Phase, Scenario, TrafficProfile, Trigger, Workload,
};
use kiroa_types::{NodeId, Topology};

use crate::support::{SEED_COUNT, assert_scenario_passes, build_topology, millis, name_replica};

const SCALE: u32 = 200;
const CADENCE: Duration = millis(300);
const SHARD: NodeId = NodeId::Shard(1);

fn scale_rate(megabits_per_second: u64) -> u64 {
    megabits_per_second * 1_000_000 / u64::from(SCALE)
}

fn build_lasting_fault(node: impl Into<NodeSet>, kind: FaultKind) -> Fault {
    Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, node, kind)
}

fn affect_link(peers: impl Into<NodeSet>, action: FrameAction) -> FaultKind {
    FaultKind::affect_links(peers.into(), FrameFilter::All, action)
}

/// Returns a scenario with a healthy phase, in which the nodes measure each other.
fn build_loaded_scenario(topology: Topology) -> Scenario {
    let mut scenario = Scenario::new(0, topology);
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 400,
        idle_account_count: 0,
        max_transactions: 200,
        min_fee: 0,
        chain_probability: 0.1,
        sweep_probability: 0.01,
    });
    scenario.hardware.verification_time *= SCALE;
    scenario.hardware.execution_time *= SCALE / 4;
    scenario.options.shard.verification_chunk_transactions = 1;
    scenario.options.link.max_control_bytes = 300;
    scenario.latency = millis(1) * 2 / 3;
    scenario.client.interval = CADENCE;
    scenario.client.window = 16;
    scenario.client.leader_poll_interval = Some(millis(25));
    scenario.client.upload_probability = 1.0;
    scenario.client.query_probability = 0.0;
    scenario.phases.push(Phase {
        duration: CADENCE * 8,
        ..Phase::default()
    });
    scenario
}

fn build_limited_phase(max_latency: Duration, faults: Vec<Fault>) -> Phase {
    Phase {
        duration: CADENCE * 16,
        latency_limit: Some(LatencyLimit {
            start: Duration::ZERO,
            max_latency,
            is_between_commits: false,
        }),
        faults,
        ..Phase::default()
    }
}

/// No block may take longer than the cadence, from the onset of the faults on.
fn assert_no_block_is_late(faults: Vec<Fault>, counter: &str) {
    let mut scenario = build_loaded_scenario(build_topology(2, 8, 2, 3));
    scenario.phases.push(build_limited_phase(CADENCE, faults));
    assert_scenario_passes(scenario, &["check.cadence_under_faults", counter]);
}

#[test]
fn two_cut_links_that_leave_no_majority_with_every_slice_cost_no_slot() {
    let cut_link = |index| {
        build_lasting_fault(
            NodeId::Shard(index),
            affect_link(name_replica(0, index), FrameAction::Drop),
        )
    };
    assert_no_block_is_late(vec![cut_link(0), cut_link(1)], "frame.partitioned");
}

#[test]
fn delayed_link_between_two_shards_costs_no_slot() {
    for delay in [25, 500].map(millis) {
        let kind = affect_link(NodeId::Shard(0), FrameAction::Delay(delay));
        assert_no_block_is_late(vec![build_lasting_fault(SHARD, kind)], "frame.delayed");
    }
}

#[test]
fn delayed_shard_or_replica_costs_no_slot() {
    for node in [SHARD, name_replica(0, 0)] {
        for delay in [25, 500].map(millis) {
            let kind = FaultKind::Link {
                peers: NodeSet::All,
                is_inbound: false,
                is_outbound: true,
                filter: FrameFilter::All,
                action: FrameAction::Delay(delay),
            };
            assert_no_block_is_late(vec![build_lasting_fault(node, kind)], "frame.delayed");
        }
    }
}

#[test]
fn shard_or_replica_with_a_low_rate_costs_no_slot() {
    for node in [SHARD, name_replica(0, 0)] {
        for rate in [10, 20, 50].map(scale_rate) {
            assert_no_block_is_late(
                vec![build_lasting_fault(node, FaultKind::LimitRate(rate))],
                "fault.rate_limit",
            );
        }
    }
}

#[test]
fn starved_shard_or_replica_costs_no_slot() {
    for node in [SHARD, name_replica(0, 0)] {
        assert_no_block_is_late(
            vec![build_lasting_fault(node, FaultKind::Starve(20))],
            "fault.starvation",
        );
    }
}

/// The shard still answers, and verifies its runs.
#[test]
fn shard_whose_execution_hangs_costs_no_slot() {
    let kind = FaultKind::StallJobs(Some(JobClass::Critical));
    assert_no_block_is_late(vec![build_lasting_fault(SHARD, kind)], "fault.stalled_jobs");
}

#[test]
fn serial_executor_whose_jobs_hang_costs_no_slot() {
    let kind = FaultKind::StallJobs(Some(JobClass::Critical));
    assert_no_block_is_late(
        vec![build_lasting_fault(NodeId::Shard(0), kind)],
        "fault.stalled_jobs",
    );
}

#[test]
fn flapping_shard_or_replica_costs_no_slot() {
    for node in [SHARD, name_replica(0, 0)] {
        let isolate = |index| {
            Fault::new(
                millis(700) * index,
                millis(400),
                node,
                FaultKind::isolate_nodes(),
            )
        };
        assert_no_block_is_late((0..7).map(isolate).collect(), "frame.partitioned");
    }
}

#[test]
fn shard_that_only_the_client_cannot_reach_costs_no_slot() {
    assert_no_block_is_late(
        vec![build_lasting_fault(SHARD, FaultKind::CutClient)],
        "fault.client_cut",
    );
}

#[test]
fn replica_with_a_stalled_disk_costs_no_slot() {
    let stall = build_lasting_fault(
        name_replica(0, 0),
        FaultKind::StallJobs(Some(JobClass::Log)),
    );
    assert_no_block_is_late(vec![stall], "fault.stalled_jobs");
}

#[test]
fn slow_coordinator_is_replaced_within_two_slots() {
    for delay in [100, 500].map(millis) {
        let mut scenario = build_loaded_scenario(build_topology(2, 4, 2, 3));
        let kind = affect_link(NodeSet::All, FrameAction::Delay(delay));
        let mut phase = build_limited_phase(
            CADENCE,
            vec![build_lasting_fault(NodeSet::ActiveCoordinator, kind)],
        );
        phase.latency_limit = Some(LatencyLimit {
            start: CADENCE,
            max_latency: CADENCE,
            is_between_commits: false,
        });
        scenario.phases.push(phase);
        assert_scenario_passes(scenario, &["check.cadence_under_faults"]);
    }
}

#[test]
fn status_names_the_replicas_whose_writes_stall_within_two_seconds() {
    let mut scenario = build_loaded_scenario(build_topology(2, 4, 1, 3));
    let replicas = NodeSet::List(vec![name_replica(0, 1), name_replica(0, 2)]);
    scenario.client.interval = millis(20);
    scenario.hardware = Hardware::default();
    scenario.client.timeout = millis(5000);
    scenario.phases.push(Phase {
        duration: millis(2000),
        expected_problem: Some("state-0-1"),
        faults: vec![build_lasting_fault(
            replicas,
            FaultKind::StallJobs(Some(JobClass::Log)),
        )],
        ..Phase::default()
    });
    assert_scenario_passes(scenario, &["check.reported_problem"]);
}

/// Each block needs about a second of the host's two cores, and eight are always pending.
#[test]
fn overload_causes_no_election_and_little_repeated_work() {
    let mut scenario = build_loaded_scenario(build_topology(2, 16, 1, 1));
    scenario.hardware.is_host_shared = true;
    scenario.hardware.verification_time *= 10;
    scenario.options.coordinator.request_timeout = millis(60_000);
    scenario.client.timeout = millis(60_000);
    scenario.client.window = 8;
    scenario.phases[1].required_block_count = 16;
    let coverage = assert_scenario_passes(scenario, &["check.progress_under_faults"]);
    assert_eq!(coverage.get_count("node.elections"), SEED_COUNT);
    let [ordered, verified] = ["run.ordered_transactions", "run.verified_transactions"]
        .map(|name| coverage.get_count(name));
    assert!(verified * 9 <= ordered * 10, "{coverage:#?}");
}

/// The client keeps 128 whole blocks of sweeps pending, and all nodes share four saturated cores.
#[test]
fn unpaced_whole_blocks_cause_no_election() {
    let mut scenario = Scenario::new(0, build_topology(2, 6, 2, 3));
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 200,
        idle_account_count: 50,
        max_transactions: 8,
        min_fee: 0,
        chain_probability: 0.3,
        sweep_probability: 1.0,
    });
    scenario.hardware.is_host_shared = true;
    scenario.hardware.core_count = 4;
    scenario.hardware.verification_time *= 500;
    scenario.hardware.execution_time *= 400;
    (scenario.client.interval, scenario.client.window) = (millis(3), 128);
    scenario.client.timeout = millis(60_000);
    scenario.client.query_probability = 0.0;
    scenario.phases[0].duration = millis(1500);
    let coverage = assert_scenario_passes(scenario, &["node.committed_transactions"]);
    assert_eq!(coverage.get_count("node.elections"), SEED_COUNT);
}

/// P5: evidence from the other coordinator's epoch must not hide that from the current one.
#[test]
fn reelected_coordinator_handles_shards_that_cannot_reach_each_other() {
    let mut scenario = build_loaded_scenario(build_topology(2, 4, 1, 1));
    scenario.hardware = Hardware::default();
    let separate_shards =
        FaultKind::affect_links(NodeSet::Shards, FrameFilter::DataPath, FrameAction::Drop);
    let depose = |kind| {
        Fault::new(
            Duration::ZERO,
            millis(1500),
            NodeSet::ActiveCoordinator,
            kind,
        )
    };
    let first = depose(FaultKind::Crash(DiskOutcome::Intact));
    let later = depose(FaultKind::Pause).with_trigger(Trigger::Stage(Stage::Committed));
    for fault in [first, later.clone(), later] {
        let reports = Fault::new(
            millis(1500),
            millis(500),
            NodeSet::Shards,
            separate_shards.clone(),
        );
        scenario.phases.push(Phase {
            duration: millis(4000),
            faults: vec![fault, reports],
            ..Phase::default()
        });
    }
    let faults = vec![build_lasting_fault(NodeSet::Shards, separate_shards)];
    (scenario.phases).push(build_limited_phase(millis(1000), faults));
    assert_scenario_passes(scenario, &["check.cadence_under_faults"]);
}

#[test]
fn no_block_is_late_while_shards_and_standbys_join_and_leave() {
    let changes = [
        (NodeId::Shard(6), FaultKind::Join),
        (NodeId::Shard(0), FaultKind::Leave),
        (NodeId::Coordinator(1), FaultKind::Join),
        (NodeId::Shard(7), FaultKind::Join),
        (NodeId::Shard(6), FaultKind::Leave),
        (NodeId::Coordinator(1), FaultKind::Leave),
    ];
    for skew in [millis(250), millis(1500)] {
        let create_fault = |(index, (node, kind))| Fault::new(CADENCE * index, skew, node, kind);
        let faults = (0..).zip(changes.clone()).map(create_fault).collect();
        assert_no_block_is_late(faults, "membership.leave");
    }
}

/// The case of seed 51009145 at `f2412e7`. The client's resubmissions keep the hung shard parsing
/// runs, which is no progress of its slices.
#[test]
fn leader_without_inbound_data_hands_over_beside_a_hung_shard_that_receives_runs() {
    let mut scenario = Scenario::new(0, build_topology(2, 2, 1, 3));
    scenario.options.coordinator.min_slice_transactions = 1;
    scenario.client.forwarding_probability = 1.0;
    scenario.client.timeout = millis(300);
    let blocked_data = FaultKind::Link {
        peers: NodeSet::All,
        is_inbound: true,
        is_outbound: false,
        filter: FrameFilter::DataPath,
        action: FrameAction::Drop,
    };
    scenario.phases.push(Phase {
        required_block_count: 8,
        faults: vec![
            build_lasting_fault(NodeSet::ActiveCoordinator, blocked_data),
            build_lasting_fault(SHARD, FaultKind::StallJobs(None)),
        ],
        ..Phase::default()
    });
    assert_scenario_passes(scenario, &["check.progress_under_faults"]);
}

/// The case of seed 31003785 at `d1c0908`. A restarted replica has lost the outputs of shard 0, so
/// only a retry helps. Their backups hang on shard 1, which still verifies other runs.
#[test]
fn lost_outputs_cause_a_retry_beside_a_hung_backup_that_verifies_other_runs() {
    let mut scenario = Scenario::new(0, build_topology(1, 2, 1, 1));
    scenario.options.coordinator.min_slice_transactions = 1;
    scenario.options.coordinator.request_timeout = millis(500);
    scenario.has_compact_form = false;
    (scenario.client.interval, scenario.client.window) = (millis(10), 40);
    scenario.client.speculation_probability = 0.8;
    scenario.client.forwarding_probability = 1.0;
    scenario.job_delay = millis(10);
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let faults = [
        Fault::new(Duration::ZERO, millis(50), NodeSet::Replicas, crash),
        build_lasting_fault(SHARD, FaultKind::StallJobs(Some(JobClass::Critical))),
    ];
    let trigger = Trigger::Stage(Stage::Executed);
    scenario.phases.push(Phase {
        required_block_count: 8,
        faults: faults.map(|fault| Fault { trigger, ..fault }).into(),
        ..Phase::default()
    });
    assert_scenario_passes(
        scenario,
        &["check.progress_under_faults", "fault.in_mid_block"],
    );
}
