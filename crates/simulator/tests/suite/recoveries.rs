//! Recoveries into a new history. Every run checks P1 to P5 in each history.

use kiroa_simulator::{
    Coverage, DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Trigger,
    run_scenario,
};
use kiroa_types::NodeId::{Coordinator, Shard};

use crate::support::{
    SEED_COUNT, assert_counters_occur, assert_scenario_passes, build_scenario, build_topology,
    create_fault, millis, name_replica,
};

const POWER_LOSS: FaultKind = FaultKind::Crash(DiskOutcome::PowerLoss);

#[test]
fn recovered_majority_continues_after_a_power_loss_from_which_one_replica_never_returns() {
    let faults = vec![
        create_fault(200..250, NodeSet::All, POWER_LOSS),
        Fault::new(
            millis(200),
            Fault::WHOLE_PHASE,
            name_replica(0, 1),
            POWER_LOSS,
        ),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 2, 3), millis(400), faults);
    scenario.phases[1].required_block_count = 10;
    scenario.client.replacement_probability = 0.5;
    let violation = run_scenario(&scenario).violation;
    assert_eq!(violation.map(|violation| violation.rule), Some("progress"));
    scenario.phases[1]
        .faults
        .push(create_fault(400..10_000, NodeSet::All, FaultKind::Recover));
    let coverage = assert_scenario_passes(
        scenario,
        &["check.progress_under_faults", "stop.foreign_disk"],
    );
    assert_eq!(
        coverage.get_count("check.recovery_keeps_commits"),
        SEED_COUNT
    );
}

/// The majority is only cut off, and runs the old history for a second after the network has healed.
#[test]
fn recovered_minority_ignores_the_history_that_its_peers_still_run() {
    let side = NodeSet::from([Coordinator(1), Shard(1), name_replica(0, 2)]);
    let others = NodeSet::Complement(side.clone().into());
    let faults = vec![
        create_fault(
            0..1000,
            side.clone(),
            FaultKind::affect_links(others, FrameFilter::All, FrameAction::Drop),
        ),
        create_fault(500..2000, side, FaultKind::Recover),
    ];
    let scenario = build_scenario(build_topology(2, 2, 1, 3), millis(2000), faults);
    assert_scenario_passes(
        scenario,
        &[
            "recovery.lost_block",
            "frame.of_replaced_history",
            "record.higher_tolerance",
        ],
    );
}

#[test]
fn recovery_that_a_power_loss_interrupts_is_repeated_and_keeps_every_commit() {
    let faults = vec![
        create_fault(0..500, name_replica(0, 2), FaultKind::Pause),
        create_fault(500..800, NodeSet::Coordinators, POWER_LOSS),
        create_fault(500..1000, NodeSet::All, FaultKind::Recover),
    ];
    let power_losses = (530..=590)
        .step_by(6)
        .map(|time| create_fault(time..time + 20, NodeSet::Replicas, POWER_LOSS));
    let first_power_loss =
        create_fault(0..20, NodeSet::Replicas, POWER_LOSS).with_trigger(Trigger::Installation);
    let mut repetition_count = 0;
    for power_loss in power_losses.chain([first_power_loss]) {
        let mut scenario = build_scenario(build_topology(1, 1, 2, 3), millis(1000), faults.clone());
        scenario.phases[1].faults.push(power_loss);
        let coverage = assert_scenario_passes(scenario, &["recovery.copy"]);
        assert_eq!(
            coverage.get_count("check.recovery_keeps_commits"),
            SEED_COUNT
        );
        repetition_count += coverage.get_count("recovery.repeated");
    }
    assert!(repetition_count > SEED_COUNT);
}

/// The lagging voter acknowledged its last blocks, but never heard that they committed. The third
/// replica lacks them, and its log has the same epoch.
#[test]
fn p3_lagging_voter_keeps_its_blocks_when_the_source_of_a_recovery_loses_its_disk() {
    let [source, lagging, absent] = [0, 1, 2].map(|replica| name_replica(0, replica));
    let lags = [100, 2, 4, 6].into_iter().cycle();
    for (cut_time, lag) in (100..160).step_by(3).zip(lags) {
        let faults = vec![
            create_fault(cut_time - lag..1000, absent, FaultKind::isolate_nodes()),
            create_fault(cut_time..900, lagging, FaultKind::isolate_nodes()),
            create_fault(200..1000, NodeSet::Coordinators, POWER_LOSS),
            create_fault(500..800, [source, lagging], FaultKind::Recover),
            create_fault(850..900, source, FaultKind::Crash(DiskOutcome::Wiped)),
            create_fault(1000..1300, NodeSet::All, FaultKind::Recover),
        ];
        let scenario = build_scenario(build_topology(1, 1, 1, 3), millis(1300), faults);
        let coverage = assert_scenario_passes(scenario, &["recovery.interrupted"]);
        // The first recovery finishes if the source has logged no block after the cut.
        let finished_count = 2 * SEED_COUNT - coverage.get_count("recovery.interrupted");
        assert_eq!(
            coverage.get_count("check.recovery_keeps_commits"),
            finished_count
        );
    }
}

#[test]
fn partition_that_loses_a_majority_of_its_disks_continues_after_a_recovery() {
    let majority = [name_replica(0, 0), name_replica(0, 1)];
    let faults = vec![create_fault(
        200..250,
        majority,
        FaultKind::Crash(DiskOutcome::Wiped),
    )];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(400), faults);
    scenario.may_exceed_tolerance = true;
    let coverage = assert_scenario_passes(scenario, &["run.beyond_tolerance"]);
    assert_eq!(coverage.get_count("run.recovered"), SEED_COUNT);
}

/// Replica 0 is emptied while its host has the first recovery's `cluster.toml`, but not the second's.
#[test]
fn replica_that_copies_a_replaced_history_stops_again_and_joins_the_latest() {
    let exclude_nodes = |nodes: Vec<_>| NodeSet::Complement(NodeSet::List(nodes).into());
    let old_side = vec![Coordinator(0), name_replica(0, 0), name_replica(0, 2)];
    let faults = vec![
        create_fault(0..1000, name_replica(0, 0), POWER_LOSS),
        create_fault(
            100..300,
            exclude_nodes(vec![name_replica(0, 0)]),
            FaultKind::Recover,
        ),
        create_fault(800..3000, exclude_nodes(old_side), FaultKind::Recover),
    ];
    let scenario = build_scenario(build_topology(1, 1, 1, 3), millis(4000), faults);
    let coverage = assert_scenario_passes(scenario, &["recovery.published"]);
    // Replica 2 stops once in each run.
    assert!(coverage.get_count("stop.foreign_disk") > 2 * SEED_COUNT);
}

/// An installation loads the disk again, and no peer has a state meanwhile.
#[test]
fn read_errors_during_an_installation_stop_no_replica() {
    for replica_count in [1, 3] {
        let faults = vec![
            create_fault(100..900, NodeSet::Replicas, FaultKind::FailSegmentReads),
            create_fault(100..2000, NodeSet::All, FaultKind::Recover),
        ];
        let topology = build_topology(1, 1, 1, replica_count);
        let scenario = build_scenario(topology, millis(2000), faults);
        let counters = ["disk.failed_segment_reads", "recovery.published"];
        assert_scenario_passes(scenario, &counters);
    }
}

/// The disk of a lagging voter is copied while it has the interim record of its installation, and is
/// restored after the new history has committed blocks.
#[test]
fn p3_disk_copied_during_an_installation_returns_as_an_old_disk() {
    let lagging = name_replica(0, 2);
    let mut coverage = Coverage::default();
    for copy_time in (530..=590).step_by(3) {
        let faults = vec![
            create_fault(0..500, lagging, FaultKind::isolate_nodes()),
            create_fault(450..800, NodeSet::Coordinators, POWER_LOSS),
            create_fault(500..1000, NodeSet::All, FaultKind::Recover),
            create_fault(copy_time..copy_time, lagging, FaultKind::CopyDisk),
            create_fault(1500..1520, lagging, FaultKind::Crash(DiskOutcome::Old)),
        ];
        let scenario = build_scenario(build_topology(1, 1, 1, 3), millis(2000), faults);
        let counters = ["recovery.published", "check.lost_disk_recovered"];
        coverage.merge_counts(assert_scenario_passes(scenario, &counters));
    }
    assert_counters_occur(&coverage, &["check.interim_record"]);
}

/// The recovery reaches only a lagging replica of partition 0. Wherever it is interrupted, its repetition
/// also reaches the replicas that have committed more, while partition 1 may have given those blocks up.
#[test]
fn recovery_undoes_commits_also_if_it_is_interrupted_and_repeated() {
    let [first, lagging, last] = [0, 1, 2].map(|replica| name_replica(0, replica));
    let reached_nodes = NodeSet::Complement(NodeSet::from([first, last]).into());
    let mut coverage = Coverage::default();
    for end in (370..=410).step_by(10) {
        let faults = vec![
            create_fault(100..600, lagging, FaultKind::isolate_nodes()),
            create_fault(300..600, NodeSet::Coordinators, POWER_LOSS),
            create_fault(350..end, reached_nodes.clone(), FaultKind::Recover),
        ];
        let mut scenario = build_scenario(build_topology(1, 1, 2, 3), millis(600), faults);
        let storage = &mut scenario.options.replica.storage;
        (storage.retained_block_count, storage.max_retained_bytes) = (1024, 1 << 30);
        coverage.merge_counts(assert_scenario_passes(scenario, &[]));
    }
    assert_counters_occur(&coverage, &["recovery.rollback", "recovery.interrupted"]);
}
