//! The rolling restart for ledger rules 2. Shards with the schedule declare other keys.

use kiroa_coordinator::Overlap;
use kiroa_protocol::Stage;
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Phase, Scenario, Trigger,
    Workload,
};
use kiroa_types::NodeId;

use crate::support::{
    assert_scenario_passes, build_scenario, build_topology, create_fault, millis, name_replica,
};

/// Schedules rules 2 after `block_count` blocks, restarts two of four shards, adds `faults`, and then
/// passes the height.
fn build_rules_change(block_count: u64, mut faults: Vec<Fault>) -> Scenario {
    let schedule = FaultKind::ScheduleRules { block_count };
    let shards = [0, 2].map(NodeId::Shard);
    faults.extend([
        create_fault(0..0, NodeSet::All, schedule),
        create_fault(10..20, shards, FaultKind::Crash(DiskOutcome::Intact)),
    ]);
    let mut scenario = build_scenario(build_topology(2, 4, 2, 3), millis(2000), faults);
    scenario.phases.push(Phase {
        required_block_count: block_count + 5,
        ..Phase::default()
    });
    scenario
}

const COUNTERS: [&str; 2] = ["stop.outdated_rules", "rules.block_of_version_2"];

#[test]
fn shards_with_and_without_the_schedule_give_the_reference_results_p1() {
    for overlap in [Overlap::Lookback, Overlap::None] {
        let pause_shard = |index: u64| {
            let times_ms = 300 * index..300 * index + 150;
            create_fault(times_ms, NodeSet::TriggeringNode, FaultKind::Pause)
                .with_trigger(Trigger::Stage(Stage::Summarized))
        };
        let mut scenario = build_rules_change(70, Vec::from_iter((1..6).map(pause_shard)));
        scenario.options.coordinator.overlap = overlap;
        assert_scenario_passes(scenario, &COUNTERS);
    }
}

/// Shards of two schedules would bind the values of a relocation to different keys, without any fault.
#[test]
fn relocated_transactions_get_the_reference_inputs_p2() {
    let mut scenario = build_rules_change(70, Vec::new());
    if let Workload::Generated(traffic) = &mut scenario.workload {
        (traffic.account_count, traffic.max_transactions) = (40, 100);
    }
    scenario.options.coordinator.overlap = Overlap::None;
    assert_scenario_passes(scenario, &["node.relocated_transactions"]);
}

/// The restarted leader has the schedule, and adopts blocks that shards without it have executed.
#[test]
fn logged_blocks_are_adopted_across_the_restart_p3() {
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let nodes = [0, 1].map(NodeId::Coordinator).into_iter();
    let nodes = NodeSet::List(nodes.chain((0..4).map(NodeId::Shard)).collect());
    let fault = create_fault(200..250, nodes, crash).with_trigger(Trigger::Stage(Stage::Logged));
    let mut scenario = build_rules_change(40, vec![fault]);
    scenario.client.burst_length = 4;
    assert_scenario_passes(scenario, &COUNTERS);
}

/// The replica hears no leader, so a peer is the first to tell it of the blocks of rules 2.
#[test]
fn replica_that_catches_up_across_the_height_restarts_with_the_schedule() {
    let replica = name_replica(0, 0);
    let faults = vec![
        create_fault(50..1000, replica, FaultKind::isolate_nodes()),
        create_fault(
            0..50,
            NodeSet::Shards,
            FaultKind::affect_links(replica.into(), FrameFilter::DataPath, FrameAction::Drop),
        ),
        create_fault(
            50..2000,
            replica,
            FaultKind::affect_links(NodeSet::Coordinators, FrameFilter::All, FrameAction::Drop),
        ),
    ];
    assert_scenario_passes(build_rules_change(10, faults), &COUNTERS);
}
