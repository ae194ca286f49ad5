//! Shard upgrades to a build that changes the rules but not the rules version. Every committed
//! root must follow from the one before it under one build.

use kiroa_protocol::{JobClass, Stage};
use kiroa_simulator::{DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Trigger};
use kiroa_types::NodeId;

use crate::support::{
    assert_scenario_passes, build_scenario, build_topology, millis, name_replica,
};

/// Only one replica receives the old build's output. It is cut off while the others commit the
/// new build's.
#[test]
fn replica_with_the_output_of_a_replaced_build_does_not_commit_it_p1() {
    let (shard, isolated) = (NodeId::Shard(0), name_replica(0, 0));
    let others = NodeSet::List(vec![name_replica(0, 1), name_replica(0, 2)]);
    let drop_outputs =
        FaultKind::affect_links(others, FrameFilter::Kind("output"), FrameAction::Drop);
    let cut_from_shard =
        FaultKind::affect_links(NodeSet::Shards, FrameFilter::DataPath, FrameAction::Drop);
    let drop_outbound = FaultKind::Link {
        peers: NodeSet::All,
        is_inbound: false,
        is_outbound: true,
        filter: FrameFilter::All,
        action: FrameAction::Drop,
    };
    let faults = vec![
        Fault::new(millis(0), millis(90), isolated, drop_outbound),
        Fault::new(millis(0), millis(100), shard, drop_outputs),
        Fault::new(millis(90), Fault::WHOLE_PHASE, isolated, cut_from_shard),
        Fault::new(
            millis(90),
            millis(400),
            isolated,
            FaultKind::isolate_nodes(),
        ),
        Fault::new(
            millis(90),
            millis(20),
            shard,
            FaultKind::Crash(DiskOutcome::Intact),
        ),
    ];
    let mut scenario = build_scenario(build_topology(1, 1, 1, 3), millis(2500), faults);
    (scenario.are_builds_mixed, scenario.are_rules_mixed) = (true, true);
    assert_scenario_passes(
        scenario,
        &[
            "check.result_of_original_rules",
            "check.result_of_changed_rules",
        ],
    );
}

/// The shard is upgraded just after it sent an output, whose commit a slow replica delays. The new
/// build must not execute the descendants on its own result of that block.
#[test]
fn block_is_not_executed_on_the_changes_of_an_attempt_that_did_not_commit_p1() {
    let delay = FrameAction::Delay(millis(150));
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let mut faults = vec![
        Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            name_replica(0, 2),
            crash.clone(),
        ),
        Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            name_replica(0, 1),
            FaultKind::affect_links(NodeSet::All, FrameFilter::All, delay),
        ),
    ];
    faults.extend((1..6).map(|second| {
        Fault::new(
            millis(1000 * second),
            millis(5),
            NodeSet::Shards,
            crash.clone(),
        )
        .with_trigger(Trigger::Stage(Stage::Collected))
    }));
    let mut scenario = build_scenario(build_topology(1, 1, 1, 3), millis(7000), faults);
    (scenario.are_builds_mixed, scenario.are_rules_mixed) = (true, true);
    scenario.client.burst_length = 4;
    scenario.phases[1].required_block_count = 4;
    assert_scenario_passes(
        scenario,
        &[
            "check.result_of_original_rules",
            "check.result_of_changed_rules",
        ],
    );
}

/// The first replica logs the old build's output, and the others commit the new build's. The leader
/// fails before any replica has the header, and one of those two returns with an old disk.
#[test]
fn election_keeps_the_output_that_committed_p3() {
    let [isolated, current, restored] = [0, 1, 2].map(|replica| name_replica(0, replica));
    let majority = NodeSet::List(vec![current, restored]);
    let drop_outputs =
        FaultKind::affect_links(majority, FrameFilter::Kind("output"), FrameAction::Drop);
    let crash_at_commit = |nodes: NodeSet, outcome| {
        Fault::new(millis(100), millis(900), nodes, FaultKind::Crash(outcome))
            .with_trigger(Trigger::Stage(Stage::Committed))
    };
    let faults = vec![
        Fault::new(millis(0), millis(0), restored, FaultKind::CopyDisk),
        Fault::new(millis(0), millis(100), NodeSet::Shards, drop_outputs),
        Fault::new(
            millis(90),
            millis(900),
            isolated,
            FaultKind::isolate_nodes(),
        ),
        Fault::new(
            millis(90),
            millis(20),
            NodeSet::Shards,
            FaultKind::Crash(DiskOutcome::Intact),
        ),
        crash_at_commit(NodeSet::Coordinators, DiskOutcome::Intact),
        crash_at_commit(restored.into(), DiskOutcome::Old),
        crash_at_commit(current.into(), DiskOutcome::PowerLoss),
    ];
    let mut scenario = build_scenario(build_topology(1, 1, 1, 3), millis(2500), faults);
    (scenario.are_builds_mixed, scenario.are_rules_mixed) = (true, true);
    assert_scenario_passes(scenario, &["check.result_of_changed_rules", "disk.old"]);
}

/// Blocks start on the only shard, whose jobs then stall. The other returns with another build.
#[test]
fn block_moves_to_another_build_if_the_shard_of_its_own_stalls() {
    for stall_time in (300..500).step_by(20).map(millis) {
        let stall = FaultKind::StallJobs(Some(JobClass::Critical));
        let crash = FaultKind::Crash(DiskOutcome::Intact);
        let faults = vec![
            // The build of the shard that has restarted more often is preferred.
            Fault::new(millis(0), millis(10), NodeId::Shard(1), crash.clone()),
            Fault::new(millis(0), millis(10), NodeId::Shard(0), crash.clone()),
            Fault::new(millis(50), millis(350), NodeId::Shard(0), crash),
            Fault::new(stall_time, Fault::WHOLE_PHASE, NodeId::Shard(1), stall),
        ];
        let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(600), faults);
        (scenario.are_builds_mixed, scenario.are_rules_mixed) = (true, true);
        scenario.has_compact_form = false;
        scenario.phases[1].required_block_count = 10;
        assert_scenario_passes(scenario, &["check.progress_under_faults"]);
    }
}
