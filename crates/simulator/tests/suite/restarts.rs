//! Clean restarts in a partition whose voters are a bare majority. Every run checks P1 to P5.

use kiroa_protocol::JobClass;
use kiroa_simulator::{
    DiskError, DiskOutcome, Fault, FaultKind, NodeSet, Phase, Scenario, run_scenario,
};
use kiroa_types::NodeId;

use crate::support::{
    assert_scenario_passes, build_scenario, build_topology, millis, name_replica,
};

fn select_host(index: u16) -> NodeSet {
    NodeSet::List(vec![
        name_replica(0, index),
        name_replica(1, index),
        NodeId::Coordinator(index),
    ])
}

/// Host 2 is dead, and from 1.5 s on hosts 0 and 1 restart through `kind`.
fn build_degraded_restarts(kind: &FaultKind) -> Scenario {
    let faults = vec![
        Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            select_host(2),
            FaultKind::Crash(DiskOutcome::Intact),
        ),
        Fault::new(millis(1500), millis(500), select_host(0), kind.clone()),
        Fault::new(millis(3500), millis(10), select_host(0), kind.clone()),
        Fault::new(millis(5000), millis(200), select_host(1), kind.clone()),
    ];
    let mut scenario = build_scenario(build_topology(3, 2, 2, 3), millis(5500), faults);
    scenario.phases[1].required_block_count = 10;
    scenario
}

#[test]
fn degraded_cluster_continues_after_clean_restarts_but_not_after_a_crash() {
    let scenario = build_degraded_restarts(&FaultKind::Crash(DiskOutcome::Intact));
    assert_eq!(
        run_scenario(&scenario)
            .violation
            .map(|violation| violation.rule),
        Some("progress")
    );
    assert_scenario_passes(
        build_degraded_restarts(&FaultKind::Stop),
        &["fault.clean_stop", "check.progress_under_faults"],
    );
}

/// P3: the replica returns while the holder of its token is cut off, and could commit blocks with
/// the third replica alone. The copy from its stop must not then elect with the holder.
#[test]
fn copy_from_a_clean_stop_never_votes_after_its_replica_has() {
    let [restored, holder, third] = [0, 1, 2].map(|replica| name_replica(0, replica));
    let crash = |start, nodes: NodeSet, outcome| {
        Fault::new(millis(start), millis(1), nodes, FaultKind::Crash(outcome))
    };
    let isolate = |start, end, node| {
        Fault::new(
            millis(start),
            millis(end - start),
            node,
            FaultKind::isolate_nodes(),
        )
    };
    let returns = [
        // It redeems its token, or cannot reach the holder, or has lost its disk.
        vec![isolate(1800, 2500, holder)],
        vec![isolate(1600, 2500, holder)],
        vec![
            isolate(1600, 2500, holder),
            crash(1600, restored.into(), DiskOutcome::Wiped),
        ],
        // A new epoch admits it, whose first heartbeats the holder may miss.
        vec![
            crash(1600, NodeSet::Coordinators, DiskOutcome::Intact),
            crash(1600, restored.into(), DiskOutcome::Wiped),
            Fault::new(
                millis(1600),
                millis(250),
                restored,
                FaultKind::StallJobs(Some(JobClass::Background)),
            ),
            isolate(1800, 2500, holder),
        ],
    ];
    for mut faults in returns {
        faults.extend([
            isolate(0, 1600, third),
            Fault::new(millis(1500), millis(100), restored, FaultKind::Stop),
            crash(2500, restored.into(), DiskOutcome::Old),
            crash(2500, NodeSet::Coordinators, DiskOutcome::Intact),
            isolate(2500, 3500, third),
        ]);
        let mut scenario = build_scenario(build_topology(1, 2, 2, 3), millis(3500), faults);
        scenario.phases.push(Phase {
            required_block_count: 5,
            ..Phase::default()
        });
        scenario.client.replacement_probability = 0.5;
        assert_scenario_passes(scenario, &["fault.clean_stop", "disk.old"]);
    }
}

/// A replica gets a foreign disk and then an empty one, votes again, and stops on a disk error.
/// The simulated operator must not wipe that disk.
#[test]
fn disk_error_after_recovery_from_a_foreign_disk_keeps_the_state() {
    let create_fault =
        |start, kind| Fault::new(millis(start), millis(100), name_replica(0, 0), kind);
    let crashes = [(0, DiskOutcome::Foreign), (50, DiskOutcome::Wiped)]
        .map(|(start, outcome)| create_fault(start, FaultKind::Crash(outcome)));
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(300), crashes.into());
    scenario.phases.push(Phase {
        duration: millis(300),
        faults: vec![create_fault(0, FaultKind::DiskError(DiskError::Sync))],
        ..Phase::default()
    });
    let coverage =
        assert_scenario_passes(scenario, &["disk.foreign", "disk.wiped", "stop.disk_error"]);
    assert_eq!(coverage.get_count("stop.foreign_disk"), 0);
}

/// The log of replica 0 hangs, and 2 s later replica 1 restarts cleanly with the only coordinator.
fn build_restart_beside_hung_disk(block_interval_ms: u64) -> Scenario {
    let stall = FaultKind::StallJobs(Some(JobClass::Log));
    let host = NodeSet::List(vec![name_replica(0, 1), NodeId::Coordinator(0)]);
    let faults = vec![
        Fault::new(millis(500), Fault::WHOLE_PHASE, name_replica(0, 0), stall),
        Fault::new(millis(2500), millis(200), host, FaultKind::Stop),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(3000), faults);
    scenario.client.interval = millis(block_interval_ms);
    scenario.phases[1].required_block_count = 2;
    scenario
}

#[test]
fn clean_restart_beside_a_hung_write_needs_no_operator() {
    let counters = ["fault.clean_stop", "check.progress_under_faults"];
    assert_scenario_passes(build_restart_beside_hung_disk(30), &counters);
}

/// A known issue; see README.md.
#[test]
#[should_panic(expected = "progress")]
fn clean_restart_beside_an_idle_hung_disk_needs_no_operator() {
    assert_scenario_passes(build_restart_beside_hung_disk(10_000), &[]);
}
