//! Moved nodes whose old processes keep running beside nodes that lack the change.

use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Scenario, Trigger,
};
use kiroa_types::NodeId::{self, Coordinator, Shard};

use crate::support::{
    assert_scenario_passes, build_scenario, build_topology, millis, name_replica,
};

fn create_move(start: u64, node: NodeId, stale_nodes: NodeSet) -> Fault {
    Fault::new(
        millis(start),
        Fault::WHOLE_PHASE,
        node,
        FaultKind::Move { stale_nodes },
    )
}

/// The host of coordinator 0, shard 0 and replica 0 is paused while that replica moves. It returns
/// without the change, and then the network leaves it alone with replica 1.
fn check_returning_host(other_stale_nodes: &[NodeId]) {
    let moved = name_replica(0, 0);
    let old_host = [Coordinator(0), Shard(0), moved];
    let stale_nodes = NodeSet::List([&old_host, other_stale_nodes].concat());
    let side = NodeSet::List(vec![
        Coordinator(1),
        Shard(1),
        name_replica(0, 3),
        name_replica(0, 2),
    ]);
    let others = NodeSet::Complement(side.clone().into());
    let division = FaultKind::affect_links(others, FrameFilter::All, FrameAction::Drop);
    let faults = vec![
        Fault::new(
            millis(0),
            millis(3000),
            NodeSet::List(old_host.into()),
            FaultKind::Pause,
        ),
        create_move(100, moved, stale_nodes),
        Fault::new(millis(2900), Fault::WHOLE_PHASE, side, division),
    ];
    let scenario = build_scenario(build_topology(2, 2, 1, 3), millis(6000), faults);
    assert_scenario_passes(scenario, &["move.replica", "record.replacement"]);
}

#[test]
fn p3_old_process_of_a_moved_replica_forms_no_majority_with_a_peer_that_has_the_change() {
    check_returning_host(&[]);
}

#[test]
fn p3_old_process_of_a_moved_replica_forms_no_majority_with_a_peer_that_lacks_the_change() {
    check_returning_host(&[name_replica(0, 1)]);
}

/// The old process chooses an epoch of which no replica hears. Its successor leads that epoch and
/// crashes, and the old process resumes.
#[test]
fn p3_old_and_new_process_of_a_moved_coordinator_never_lead_the_same_epoch() {
    let node = Coordinator(0);
    let drop_outbound = FaultKind::Link {
        peers: NodeSet::All,
        is_inbound: false,
        is_outbound: true,
        filter: FrameFilter::All,
        action: FrameAction::Drop,
    };
    let crash = FaultKind::Crash(DiskOutcome::PowerLoss);
    // The replicas answer the restarted process's probes once its frames are lost.
    let faults = vec![
        Fault::new(millis(0), millis(10), node, crash.clone()),
        Fault::new(millis(0), millis(30), NodeSet::Replicas, FaultKind::Pause),
        Fault::new(millis(25), millis(16), node, drop_outbound),
        Fault::new(millis(40), millis(2000), node, FaultKind::Pause),
        create_move(41, node, NodeSet::All),
        Fault::new(millis(1500), millis(2500), node, crash),
    ];
    let scenario = build_scenario(build_topology(1, 2, 1, 3), millis(5000), faults);
    assert_scenario_passes(scenario, &["move.coordinator"]);
}

/// P5, and the case of seeds 51022361 and 52012526 at `f2412e7`: the coordinator still sends the
/// originals to the old processes.
#[test]
fn altered_duplicates_during_a_move_of_shards_change_no_result() {
    let stale_nodes = NodeSet::Coordinators;
    let faults = (0..3).map(|id| {
        let kind = FaultKind::Move {
            stale_nodes: stale_nodes.clone(),
        };
        Fault::new(millis(300) * id.into(), millis(150), Shard(id), kind)
    });
    let mut scenario = build_scenario(build_topology(1, 3, 1, 1), millis(1000), faults.collect());
    scenario.options.coordinator.min_slice_transactions = 1;
    (scenario.latency, scenario.client.interval) = (millis(5), millis(5));
    scenario.client.window = 16;
    scenario.phases[1].noise.alteration = 0.5;
    assert_scenario_passes(scenario, &["move.shard", "unexpected.altered_duplicate"]);
}

/// The host of coordinator 1 and replica 1 misses the move of replica 2. That coordinator leads after a
/// crash of the other at the end of the move, and then replica 0 is lost.
fn build_missed_move() -> Scenario {
    let crash = FaultKind::Crash(DiskOutcome::PowerLoss);
    let stale_nodes = NodeSet::from([Coordinator(1), name_replica(0, 1)]);
    let faults = vec![
        create_move(0, name_replica(0, 2), stale_nodes),
        Fault::new(millis(0), millis(1000), Coordinator(0), crash.clone())
            .with_trigger(Trigger::FinalRecord),
        Fault::new(millis(4000), Fault::WHOLE_PHASE, name_replica(0, 0), crash),
    ];
    let mut scenario = build_scenario(build_topology(2, 1, 1, 3), millis(4500), faults);
    scenario.phases[1].required_block_count = 10;
    scenario
}

#[test]
fn leader_that_lacks_a_voter_hands_over_before_another_replica_is_lost() {
    assert_scenario_passes(build_missed_move(), &["move.replica", "node.handovers"]);
}

#[test]
fn standby_that_lacks_a_voter_does_not_replace_a_more_distant_leader() {
    let mut scenario = build_missed_move();
    let delay = FaultKind::affect_links(
        NodeSet::All,
        FrameFilter::All,
        FrameAction::Delay(millis(25)),
    );
    let fault = Fault::new(millis(1500), Fault::WHOLE_PHASE, Coordinator(0), delay);
    scenario.phases[1].faults.push(fault);
    assert_scenario_passes(scenario, &["move.replica", "node.handovers"]);
}
