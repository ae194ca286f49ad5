//! Clean restarts in a partition whose voters are a bare majority. Every run checks P1 to P5.

use kiroa_protocol::JobClass;
use kiroa_simulator::{
    DiskError, DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Phase, Scenario,
    run_scenario,
};
use kiroa_types::NodeId;

use crate::support::{
    assert_counters_occur, assert_run_passes, assert_scenario_passes, build_scenario,
    build_topology, millis, name_replica,
};

fn select_host(index: u16) -> NodeSet {
    NodeSet::List(vec![
        name_replica(0, index),
        name_replica(1, index),
        NodeId::Coordinator(index),
    ])
}

/// Host 2 is dead, and from `start_ms` on hosts 0 and 1 restart through `kind`.
fn build_degraded_restarts(start_ms: u64, kind: &FaultKind) -> Scenario {
    let faults = vec![
        Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            select_host(2),
            FaultKind::Crash(DiskOutcome::Intact),
        ),
        Fault::new(millis(start_ms), millis(500), select_host(0), kind.clone()),
        Fault::new(
            millis(start_ms + 2000),
            millis(10),
            select_host(0),
            kind.clone(),
        ),
        Fault::new(
            millis(start_ms + 3500),
            millis(200),
            select_host(1),
            kind.clone(),
        ),
    ];
    let mut scenario = build_scenario(build_topology(3, 2, 2, 3), millis(start_ms + 4000), faults);
    scenario.phases[1].required_block_count = 10;
    scenario
}

#[test]
fn degraded_cluster_continues_after_clean_restarts_and_crashes_that_follow_the_demotion() {
    for kind in [FaultKind::Stop, FaultKind::Crash(DiskOutcome::Intact)] {
        let counters = ["record.demotion", "check.progress_under_faults"];
        assert_scenario_passes(build_degraded_restarts(2500, &kind), &counters);
    }
}

/// The restarted replica's disk could be an old copy.
#[test]
fn degraded_cluster_waits_after_a_crash_that_precedes_the_demotion() {
    let scenario = build_degraded_restarts(1500, &FaultKind::Crash(DiskOutcome::Intact));
    let violation = run_scenario(&scenario).violation;
    assert_eq!(violation.map(|violation| violation.rule), Some("progress"));
}

#[test]
fn degraded_cluster_continues_after_clean_restarts_that_precede_the_demotion() {
    let counters = ["fault.clean_stop", "check.progress_under_faults"];
    assert_scenario_passes(build_degraded_restarts(1500, &FaultKind::Stop), &counters);
}

/// P3: the replica returns while its peer is cut off, and could commit blocks with
/// the third replica alone. The copy from its stop must not then elect with that peer.
#[test]
fn copy_from_a_clean_stop_never_votes_after_its_replica_has() {
    let [restored, peer, third] = [0, 1, 2].map(|replica| name_replica(0, replica));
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
        // It reaches its peer, or does not, or has lost its disk.
        vec![isolate(1800, 2500, peer)],
        vec![isolate(1600, 2500, peer)],
        vec![
            isolate(1600, 2500, peer),
            crash(1600, restored.into(), DiskOutcome::Wiped),
        ],
        // A new epoch admits it, whose first heartbeats the peer may miss.
        vec![
            crash(1600, NodeSet::Coordinators, DiskOutcome::Intact),
            crash(1600, restored.into(), DiskOutcome::Wiped),
            Fault::new(
                millis(1600),
                millis(250),
                restored,
                FaultKind::StallJobs(Some(JobClass::Background)),
            ),
            isolate(1800, 2500, peer),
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

/// The replicas with the given indexes crash 10 ms apart. After the recovery, replica 0 stops on a
/// disk error, and the simulated operator must not wipe that disk.
fn build_disk_error_after(crashes: [(u16, DiskOutcome); 2], replica_count: u16) -> Scenario {
    let create_fault =
        |start, index, kind| Fault::new(millis(start), millis(100), name_replica(0, index), kind);
    let faults = (crashes.into_iter().zip([0, 10]))
        .map(|((index, outcome), start)| create_fault(start, index, FaultKind::Crash(outcome)));
    let topology = build_topology(1, 2, 1, replica_count);
    let mut scenario = build_scenario(topology, millis(300), faults.collect());
    scenario.phases.push(Phase {
        duration: millis(300),
        faults: vec![create_fault(0, 0, FaultKind::DiskError(DiskError::Sync))],
        ..Phase::default()
    });
    scenario
}

#[test]
fn disk_error_after_recovery_from_a_foreign_disk_keeps_the_state() {
    for (outcome, counter) in [
        (DiskOutcome::Wiped, "disk.wiped"),
        (DiskOutcome::Old, "disk.old"),
    ] {
        let scenario = build_disk_error_after([(0, DiskOutcome::Foreign), (0, outcome)], 3);
        let counters = ["disk.foreign", counter, "stop.disk_error"];
        let coverage = assert_scenario_passes(scenario, &counters);
        assert_eq!(coverage.get_count("stop.foreign_disk"), 0);
    }
}

/// Replica 1 gets the disk of replica 0, which then gets that of replica 1. Each source is drawn, so
/// one seed in 16 has this case. Only replica 1 then refuses its disk.
#[test]
fn disk_error_after_recovery_from_a_foreign_copy_of_the_own_disk_keeps_the_state() {
    let mut scenario = build_disk_error_after([1, 0].map(|it| (it, DiskOutcome::Foreign)), 5);
    let mut runs = (0..400).map(|seed| {
        scenario.seed = seed;
        assert_run_passes(&scenario)
    });
    let coverage = runs
        .find(|it| it.get_count("stop.foreign_disk") == 1)
        .unwrap();
    assert_eq!(coverage.get_count("disk.foreign"), 2);
    assert_counters_occur(&coverage, &["stop.disk_error"]);
}

/// With host 2 dead, the leader stops. The replicas of host 1 stop at every stage of the election,
/// which cannot end once the first of them is gone.
#[test]
fn clean_stops_at_any_stage_of_an_election_need_no_operator() {
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let delay = FrameAction::Delay(millis(5));
    let delay = FaultKind::affect_links(NodeSet::Replicas, FrameFilter::All, delay);
    for (offset, gap) in (280..420).step_by(10).flat_map(|it| [(it, 0), (it, 40)]) {
        let stop_nodes = |start: u64, nodes: NodeSet| {
            Fault::new(millis(1500 + start), millis(3000), nodes, FaultKind::Stop)
        };
        let third_host = NodeSet::List(vec![name_replica(0, 2), name_replica(1, 2)]);
        let faults = vec![
            Fault::new(millis(0), Fault::WHOLE_PHASE, third_host, crash.clone()),
            Fault::new(
                millis(0),
                Fault::WHOLE_PHASE,
                NodeSet::Coordinators,
                delay.clone(),
            ),
            stop_nodes(0, NodeSet::ActiveCoordinator),
            stop_nodes(offset, name_replica(0, 1).into()),
            stop_nodes(offset + gap, name_replica(1, 1).into()),
        ];
        let mut scenario = build_scenario(build_topology(2, 2, 2, 3), millis(2000), faults);
        scenario.phases[1].required_block_count = 4;
        assert_run_passes(&scenario);
    }
}

/// No coordinator runs when replica 2 fails and replica 1 restarts.
fn build_restart_without_coordinator(partition_count: u16) -> Scenario {
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let select_replicas = |index| {
        NodeSet::List(Vec::from_iter(
            (0..partition_count).map(|it| name_replica(it, index)),
        ))
    };
    let faults = vec![
        Fault::new(
            millis(0),
            millis(2000),
            NodeSet::Coordinators,
            crash.clone(),
        ),
        Fault::new(millis(10), Fault::WHOLE_PHASE, select_replicas(2), crash),
        Fault::new(
            millis(1000),
            millis(200),
            select_replicas(1),
            FaultKind::Stop,
        ),
    ];
    let topology = build_topology(1, 2, partition_count.into(), 3);
    let mut scenario = build_scenario(topology, millis(2000), faults);
    scenario.phases[1].required_block_count = 4;
    scenario
}

#[test]
fn sole_partition_restarts_cleanly_without_a_coordinator() {
    assert_scenario_passes(
        build_restart_without_coordinator(1),
        &["fault.clean_stop", "check.progress_under_faults"],
    );
}

/// Replica 1 is admitted while it loads its disk. Replica 2 fails before the load or the copy ends.
#[test]
fn admitted_replica_of_a_sole_partition_votes_although_a_peer_fails_during_its_load() {
    for outcome in [DiskOutcome::Intact, DiskOutcome::Wiped] {
        let (stall, crash) = (
            FaultKind::StallJobs(Some(JobClass::Background)),
            FaultKind::Crash(DiskOutcome::Intact),
        );
        let faults = vec![
            Fault::new(
                millis(0),
                millis(10),
                name_replica(0, 1),
                FaultKind::Crash(outcome),
            ),
            Fault::new(millis(0), millis(1500), name_replica(0, 1), stall),
            Fault::new(millis(1000), Fault::WHOLE_PHASE, name_replica(0, 2), crash),
        ];
        let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(1600), faults);
        scenario.phases[1].required_block_count = 4;
        assert_scenario_passes(scenario, &["check.progress_under_faults"]);
    }
}

#[test]
fn two_partitions_restart_cleanly_without_a_coordinator() {
    assert_scenario_passes(
        build_restart_without_coordinator(2),
        &["fault.clean_stop", "check.progress_under_faults"],
    );
}

/// Replica 2 hangs at 0.5 s under a running leader, and replica 1 restarts cleanly `delay_ms` later.
fn build_restart_after_peer_failure(delay_ms: u64) -> Scenario {
    let faults = vec![
        Fault::new(
            millis(500),
            Fault::WHOLE_PHASE,
            name_replica(0, 2),
            FaultKind::Pause,
        ),
        Fault::new(
            millis(500 + delay_ms),
            millis(200),
            name_replica(0, 1),
            FaultKind::Stop,
        ),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(3000), faults);
    scenario.phases[1].required_block_count = 4;
    scenario
}

#[test]
fn replica_restarts_cleanly_after_the_leader_has_noticed_a_failed_peer() {
    let counters = ["fault.clean_stop", "check.progress_under_faults"];
    assert_scenario_passes(build_restart_after_peer_failure(1500), &counters);
}

#[test]
fn replica_restarts_cleanly_before_the_leader_notices_a_failed_peer() {
    assert_scenario_passes(build_restart_after_peer_failure(10), &["fault.clean_stop"]);
}

#[test]
fn second_of_two_replicas_that_stop_together_restarts_cleanly() {
    let create_stop = |index, duration| {
        Fault::new(
            millis(500),
            duration,
            name_replica(0, index),
            FaultKind::Stop,
        )
    };
    let faults = vec![
        create_stop(1, Fault::WHOLE_PHASE),
        create_stop(2, millis(200)),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(3000), faults);
    scenario.phases[1].required_block_count = 4;
    assert_scenario_passes(
        scenario,
        &["fault.clean_stop", "check.progress_under_faults"],
    );
}

/// Replica 2 is down, and replica 1 restarts cleanly at 1.5 s and 2.5 s. From the first restart until
/// `answer_delay_ms` after the second signal, the frames of replica 0 are lost.
fn build_repeated_stop(answer_delay_ms: u64) -> Scenario {
    let create_fault = |start, duration, index, kind| {
        Fault::new(millis(start), duration, name_replica(0, index), kind)
    };
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let frame_loss = FaultKind::Link {
        peers: NodeSet::All,
        is_inbound: false,
        is_outbound: true,
        filter: FrameFilter::All,
        action: FrameAction::Drop,
    };
    let faults = vec![
        create_fault(0, Fault::WHOLE_PHASE, 2, crash),
        create_fault(1500, millis(200), 1, FaultKind::Stop),
        create_fault(1600, millis(900 + answer_delay_ms), 0, frame_loss),
        create_fault(2500, millis(2500), 1, FaultKind::Stop),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(6000), faults);
    scenario.phases[1].required_block_count = 4;
    scenario
}

#[test]
fn repeated_stop_before_a_verification_needs_no_operator() {
    let counters = ["fault.clean_stop", "check.progress_under_faults"];
    assert_scenario_passes(build_repeated_stop(500), &counters);
}

#[test]
fn repeated_stop_that_gets_no_answer_from_its_peer_needs_no_operator() {
    let counters = ["fault.clean_stop", "check.progress_under_faults"];
    assert_scenario_passes(build_repeated_stop(2200), &counters);
}

/// The first partition has no quorum from 1.5 s to 7 s. Meanwhile `failed_nodes` crash, and a replica
/// of the second partition restarts cleanly.
fn build_restart_without_quorum(failed_nodes: &[NodeSet]) -> Scenario {
    let crash = |start, nodes: NodeSet| {
        let kind = FaultKind::Crash(DiskOutcome::Intact);
        Fault::new(millis(start), Fault::WHOLE_PHASE, nodes, kind)
    };
    let stop = |start, node| Fault::new(millis(start), millis(7000 - start), node, FaultKind::Stop);
    let mut faults = vec![
        crash(0, name_replica(0, 2).into()),
        stop(1500, name_replica(0, 0)),
        stop(4000, name_replica(1, 0)),
    ];
    faults.extend(failed_nodes.iter().map(|nodes| crash(2000, nodes.clone())));
    let mut scenario = build_scenario(build_topology(2, 2, 2, 3), millis(8000), faults);
    scenario.phases[1].required_block_count = 4;
    scenario
}

#[test]
fn leader_demotes_a_replica_while_another_partition_has_no_quorum() {
    let scenario = build_restart_without_quorum(&[name_replica(1, 2).into()]);
    let counters = ["fault.clean_stop", "check.progress_under_faults"];
    assert_scenario_passes(scenario, &counters);
}

#[test]
fn replica_restarts_cleanly_while_another_partition_prevents_an_election() {
    let failed_nodes = [name_replica(1, 2).into(), NodeSet::ActiveCoordinator];
    let scenario = build_restart_without_quorum(&failed_nodes);
    assert_scenario_passes(scenario, &["check.progress_under_faults"]);
}

/// Replica 2 is down, and replica 1 is stopped from 1.5 s to 4.5 s. Replica 0
/// restarts cleanly at `second_stop_ms`.
fn build_second_restart(second_stop_ms: u64) -> Scenario {
    let create_fault = |start, duration, index, kind| {
        Fault::new(millis(start), duration, name_replica(0, index), kind)
    };
    let faults = vec![
        create_fault(
            0,
            Fault::WHOLE_PHASE,
            2,
            FaultKind::Crash(DiskOutcome::Intact),
        ),
        create_fault(1500, millis(3000), 1, FaultKind::Stop),
        create_fault(second_stop_ms, millis(100), 0, FaultKind::Stop),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(6500), faults);
    scenario.phases[1].required_block_count = 4;
    scenario
}

#[test]
fn second_replica_restarts_cleanly_after_its_peer_has_returned() {
    let counters = ["fault.clean_stop", "check.progress_under_faults"];
    assert_scenario_passes(build_second_restart(6000), &counters);
}

#[test]
fn second_replica_restarts_cleanly_while_its_peer_is_stopped() {
    assert_scenario_passes(build_second_restart(2000), &["check.progress_under_faults"]);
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

#[test]
fn clean_restart_beside_an_idle_hung_disk_needs_no_operator() {
    assert_scenario_passes(build_restart_beside_hung_disk(10_000), &[]);
}

#[test]
fn two_replicas_that_stop_together_wait_for_the_demotion_of_the_dead_third() {
    let create_stop = |index| {
        Fault::new(
            millis(700),
            millis(200),
            name_replica(0, index),
            FaultKind::Stop,
        )
    };
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let faults = vec![
        Fault::new(millis(500), Fault::WHOLE_PHASE, name_replica(0, 0), crash),
        create_stop(1),
        create_stop(2),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(3000), faults);
    scenario.phases[1].required_block_count = 4;
    assert_scenario_passes(
        scenario,
        &["record.demotion", "check.progress_under_faults"],
    );
}
