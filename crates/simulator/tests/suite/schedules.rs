//! One scenario for each rule of replication. It is the schedule that the rule guards against, and
//! `benchmarks/mutations` has the mutation that removes the rule, and names its test. All test P3.

use kiroa_protocol::JobClass;
use kiroa_simulator::{
    DiskOutcome::{Intact, Old},
    Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Phase,
};
use kiroa_types::NodeId::{self, Coordinator, Shard};

use crate::support::{
    assert_scenario_passes, build_scenario, build_topology, create_fault, millis, name_replica,
};

const A: NodeId = name_replica(0, 0);
const B: NodeId = name_replica(0, 1);
const C: NodeId = name_replica(0, 2);
const D: NodeId = name_replica(0, 3);
const E: NodeId = name_replica(0, 4);
const LEADER: NodeId = Coordinator(0);
const STANDBY: NodeId = Coordinator(1);
const STALL_LOG: FaultKind = FaultKind::StallJobs(Some(JobClass::Log));

fn copy_disks(time_ms: u64) -> Fault {
    create_fault(time_ms..time_ms, NodeSet::Replicas, FaultKind::CopyDisk)
}

fn restore_disks(time_ms: u64, nodes: impl Into<NodeSet>) -> Fault {
    create_fault(time_ms..time_ms + 1, nodes, FaultKind::Crash(Old))
}

/// Starts an election in which no coordinator or shard knows a committed version.
fn restart_coordinators_and_shards(time_ms: u64) -> Fault {
    let nodes = NodeSet::Complement(NodeSet::Replicas.into());
    create_fault(time_ms..time_ms + 1, nodes, FaultKind::Crash(Intact))
}

fn drop_frames(peers: impl Into<NodeSet>, filter: FrameFilter) -> FaultKind {
    FaultKind::affect_links(peers.into(), filter, FrameAction::Drop)
}

fn separate_nodes<const N: usize>(times_ms: std::ops::Range<u64>, side: [NodeId; N]) -> Fault {
    let others = NodeSet::Complement(Box::new(side.into()));
    create_fault(times_ms, side, drop_frames(others, FrameFilter::All))
}

/// A and B commit. B is restored, and must not elect with C.
#[test]
fn quorum_needs_a_correct_voter_of_every_majority() {
    let faults = vec![
        copy_disks(0),
        separate_nodes(0..400, [C]),
        restore_disks(400, B),
        create_fault(400..4000, A, FaultKind::Crash(Intact)),
        restart_coordinators_and_shards(400),
    ];
    let scenario = build_scenario(build_topology(1, 1, 1, 3), millis(4000), faults);
    assert_scenario_passes(scenario, &["disk.old", "error.partition_unavailable"]);
}

/// B promises, is restored, and commits with the old leader. Only then does C promise.
#[test]
fn election_counts_only_repeated_promises() {
    let faults = vec![
        copy_disks(0),
        create_fault(0..3000, STANDBY, drop_frames(A, FrameFilter::Heartbeats)),
        create_fault(
            0..1000,
            LEADER,
            drop_frames([B, C], FrameFilter::Heartbeats),
        ),
        create_fault(200..1600, C, STALL_LOG),
        create_fault(990..3000, STANDBY, drop_frames(B, FrameFilter::Heartbeats)),
        restore_disks(1000, B),
    ];
    let scenario = build_scenario(build_topology(2, 1, 1, 3), millis(3000), faults);
    assert_scenario_passes(scenario, &["disk.old"]);
}

/// B alone logs a block, is restored and is readmitted. A's copy must not then commit the block.
#[test]
fn admission_discards_the_acknowledgements_of_the_previous_incarnation() {
    let faults = vec![
        copy_disks(0),
        create_fault(0..500, A, STALL_LOG),
        create_fault(0..900, C, STALL_LOG),
        restore_disks(200, B),
        create_fault(
            200..900,
            B,
            drop_frames(NodeSet::Shards, FrameFilter::Kind("output")),
        ),
    ];
    let scenario = build_scenario(build_topology(1, 1, 1, 3), millis(900), faults);
    assert_scenario_passes(scenario, &["disk.old"]);
}

/// A and B elect the standby. B is restored on the side of the deposed leader and C.
#[test]
fn admission_confirms_the_epoch() {
    let faults = vec![
        copy_disks(0),
        separate_nodes(0..1000, [LEADER, Shard(0), C]),
        restore_disks(1000, B),
        separate_nodes(1000..2000, [LEADER, Shard(0), B, C]),
    ];
    let scenario = build_scenario(build_topology(2, 2, 1, 3), millis(2000), faults);
    assert_scenario_passes(scenario, &["disk.old"]);
}

/// A, B and C elect the standby. During one round of the deposed leader, A and B are restored, the
/// standby readmits B, and C is restored. All five voters have then confirmed the deposed leader.
#[test]
fn admission_counts_only_incarnations_known_before_its_round() {
    let faults = vec![
        copy_disks(0),
        separate_nodes(0..1000, [LEADER, Shard(0), D, E]),
        restore_disks(1000, [A, B]),
        separate_nodes(1000..1200, [LEADER, Shard(0), A, B, D, E]),
        separate_nodes(1200..1500, [LEADER, Shard(0), A]),
        restore_disks(1500, C),
        // The deposed leader waits 2 s for the standby and the other shard.
        separate_nodes(1500..4500, [LEADER, Shard(0), A, C]),
    ];
    let scenario = build_scenario(build_topology(2, 2, 1, 5), millis(4500), faults);
    assert_scenario_passes(scenario, &["disk.old"]);
}

/// C is demoted. B is restored to `{A, B, C}`, and must not be verified and elect with C before it has
/// `{A, B}`.
#[test]
fn admission_includes_the_current_record() {
    let faults = vec![
        create_fault(0..3000, C, FaultKind::Pause),
        copy_disks(1500),
        restore_disks(2500, B),
    ];
    let scenario = build_scenario(build_topology(1, 1, 1, 3), millis(3000), faults);
    assert_scenario_passes(scenario, &["record.demotion", "disk.old"]);
}

/// C returns to `{A, B}` while A cannot write. If B and C could commit, a restored B would elect with A.
#[test]
fn change_passes_through_a_joint_record() {
    let faults = vec![
        create_fault(0..2500, C, FaultKind::Pause),
        copy_disks(2400),
        create_fault(2450..3300, A, STALL_LOG),
        create_fault(3300..3301, A, FaultKind::Crash(Intact)),
        restore_disks(3300, B),
        create_fault(3300..6000, C, FaultKind::Crash(Intact)),
        restart_coordinators_and_shards(3300),
    ];
    let scenario = build_scenario(build_topology(1, 1, 1, 3), millis(6000), faults);
    assert_scenario_passes(
        scenario,
        &["record.demotion", "record.promotion", "disk.old"],
    );
}

/// A sole replica moves behind a block that the other partition never logs. The next election drops
/// that block, and must keep the move.
#[test]
fn record_outlasts_the_truncation_of_earlier_blocks() {
    let lagging = name_replica(1, 0);
    let stale_nodes = NodeSet::List(Vec::new());
    let faults = vec![
        create_fault(0..900, lagging, STALL_LOG),
        create_fault(200..200, A, FaultKind::Move { stale_nodes }),
        create_fault(800..801, lagging, FaultKind::Crash(Intact)),
        restart_coordinators_and_shards(800),
    ];
    let scenario = build_scenario(build_topology(1, 1, 2, 1), millis(2000), faults);
    assert_scenario_passes(scenario, &["record.replacement"]);
}

/// Three voters shrink to A, which lacks the last commits.
#[test]
fn replica_syncs_a_record_only_after_the_required_height() {
    let faults = vec![
        create_fault(
            100..1500,
            A,
            drop_frames(NodeSet::All, FrameFilter::Kind("output")),
        ),
        create_fault(
            100..1500,
            A,
            drop_frames(NodeSet::All, FrameFilter::CatchUp),
        ),
        create_fault(100..100, NodeSet::All, FaultKind::SetReplicaCount(1)),
        restart_coordinators_and_shards(1000),
    ];
    let scenario = build_scenario(build_topology(1, 1, 1, 3), millis(1500), faults);
    assert_scenario_passes(scenario, &["record.lower_tolerance"]);
}

/// D and E are silent. If the voters could shrink to three, A and B would commit alone before both are
/// restored.
#[test]
fn demotion_leaves_twice_the_tolerance() {
    let faults = vec![
        create_fault(0..6000, [D, E], FaultKind::Pause),
        copy_disks(3000),
        create_fault(3000..3500, C, STALL_LOG),
        restore_disks(3500, [A, B]),
        create_fault(3500..3501, C, FaultKind::Crash(Intact)),
        restart_coordinators_and_shards(3500),
    ];
    let scenario = build_scenario(build_topology(1, 1, 1, 5), millis(4000), faults);
    assert_scenario_passes(scenario, &["record.demotion", "disk.old"]);
}

/// After a change from one replica to three, A is restored to `{A}`, and must not elect alone.
#[test]
fn restored_voter_reports_the_published_tolerance() {
    let growth = vec![
        copy_disks(0),
        create_fault(0..0, NodeSet::All, FaultKind::SetReplicaCount(3)),
    ];
    let mut scenario = build_scenario(build_topology(1, 1, 1, 1), millis(100), growth);
    // Every host has the new `min_tolerance` within 1 s.
    let faults = vec![
        create_fault(1100..4000, [B, C], FaultKind::Crash(Intact)),
        restore_disks(1100, A),
        restart_coordinators_and_shards(1100),
    ];
    scenario.phases.push(Phase {
        duration: millis(4000),
        faults,
        ..Phase::default()
    });
    assert_scenario_passes(scenario, &["record.higher_tolerance", "disk.old"]);
}
