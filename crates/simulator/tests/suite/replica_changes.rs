//! Changes of a partition's replicas under load. Every run checks P1 to P5.

use kiroa_protocol::{Connection, JobClass};
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, LatencyLimit, NodeSet, Trigger,
};

use crate::support::{
    SEED_COUNT, assert_scenario_passes, build_scenario, build_topology, create_fault, millis,
    name_replica, page_records,
};

const POWER_LOSS: FaultKind = FaultKind::Crash(DiskOutcome::PowerLoss);

fn set_replica_count(time_ms: u64, count: u16) -> Fault {
    create_fault(
        time_ms..time_ms,
        NodeSet::All,
        FaultKind::SetReplicaCount(count),
    )
}

fn move_replica(time_ms: u64, replica: u16) -> Fault {
    let stale_nodes = NodeSet::List(Vec::new());
    create_fault(
        time_ms..time_ms,
        name_replica(0, replica),
        FaultKind::Move { stale_nodes },
    )
}

fn lose_replica(time_ms: u64, replica: u16) -> Fault {
    Fault::new(
        millis(time_ms),
        Fault::WHOLE_PHASE,
        name_replica(0, replica),
        POWER_LOSS,
    )
}

#[test]
fn changes_between_one_and_five_replicas_keep_the_cadence() {
    let faults = vec![
        move_replica(0, 0),
        set_replica_count(1000, 3),
        move_replica(2000, 1),
        set_replica_count(3000, 5),
        set_replica_count(4000, 1),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 2, 1), millis(5000), faults);
    scenario.phases[1].latency_limit = Some(LatencyLimit {
        start: millis(0),
        max_latency: millis(300),
        is_between_commits: false,
    });
    let counters = [
        "record.higher_tolerance",
        "record.lower_tolerance",
        "record.replacement",
        "stop.removed",
    ];
    let coverage = assert_scenario_passes(scenario, &counters);
    assert_eq!(coverage.get_count("node.elections"), SEED_COUNT);
}

#[test]
fn change_resumes_after_a_power_loss_at_each_step() {
    for (replica_count, change) in [
        (1, set_replica_count(0, 3)),
        (1, move_replica(0, 0)),
        (3, move_replica(0, 0)),
        (3, set_replica_count(0, 5)),
        (5, set_replica_count(0, 1)),
    ] {
        for trigger in [Trigger::JointRecord, Trigger::FinalRecord] {
            let power_loss = create_fault(0..20, NodeSet::All, POWER_LOSS).with_trigger(trigger);
            let topology = build_topology(1, 1, 1, replica_count);
            let scenario = build_scenario(topology, millis(1000), vec![change.clone(), power_loss]);
            let coverage = assert_scenario_passes(scenario, &["fault.during_membership_change"]);
            assert_eq!(
                coverage.get_count("membership.completed_change"),
                SEED_COUNT
            );
        }
    }
}

#[test]
fn four_replicas_continue_after_a_power_loss_from_which_one_never_returns() {
    let faults = vec![
        create_fault(200..250, NodeSet::All, POWER_LOSS),
        lose_replica(200, 1),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 2, 4), millis(400), faults);
    scenario.phases[1].required_block_count = 10;
    scenario.client.replacement_probability = 0.5;
    assert_scenario_passes(scenario, &["check.progress_under_faults"]);
}

#[test]
fn spare_replaces_a_lost_replica_so_that_a_second_one_may_fail() {
    let faults = vec![
        create_fault(0..0, NodeSet::All, FaultKind::AddSpares),
        lose_replica(200, 2),
        lose_replica(63_000, 1),
    ];
    let mut scenario = build_scenario(build_topology(1, 1, 1, 3), millis(63_100), faults);
    scenario.phases[1].client_interval = Some(millis(1000));
    scenario.phases[1].required_block_count = 4;
    assert_scenario_passes(
        scenario,
        &["record.promotion", "check.progress_under_faults"],
    );
}

/// The cost of a demotion: both remaining voters are needed until the third is promoted again.
#[test]
fn loss_of_a_voter_after_a_demotion_stops_commits_until_it_answers() {
    let faults = vec![
        create_fault(0..2500, name_replica(0, 0), FaultKind::Pause),
        lose_replica(2500, 2),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(4000), faults);
    assert_scenario_passes(scenario.clone(), &["record.demotion", "record.promotion"]);
    scenario.phases[1].required_block_count = 4;
    let violation = kiroa_simulator::run_scenario(&scenario).violation;
    assert_eq!(violation.map(|violation| violation.rule), Some("progress"));
}

fn stall_jobs(replica: u16, class: JobClass) -> Fault {
    let kind = FaultKind::StallJobs(Some(class));
    Fault::new(
        millis(0),
        Fault::WHOLE_PHASE,
        name_replica(0, replica),
        kind,
    )
}

#[test]
fn replica_whose_reads_replay_or_load_hang_is_demoted_so_that_a_second_one_may_restart() {
    let interrupt_replica = |times_ms, kind| create_fault(times_ms, name_replica(0, 0), kind);
    for (is_paged, faults) in [
        (true, vec![stall_jobs(0, JobClass::Disk { height: 0 })]),
        (
            false,
            vec![interrupt_replica(0..2500, FaultKind::isolate_nodes())],
        ),
        (false, vec![interrupt_replica(1..20, POWER_LOSS)]),
    ] {
        let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(7100), faults);
        scenario.options.replica.min_replay_block_count = 1;
        let phase = &mut scenario.phases[1];
        phase.faults.extend([
            stall_jobs(0, JobClass::Background),
            create_fault(7000..7020, name_replica(0, 1), POWER_LOSS),
        ]);
        (phase.required_block_count, phase.client_interval) = (4, Some(millis(200)));
        if is_paged {
            page_records(&mut scenario);
        }
        assert_scenario_passes(
            scenario,
            &["record.demotion", "check.progress_under_faults"],
        );
    }
}

#[test]
fn replica_on_a_slow_link_keeps_its_vote_while_it_advances() {
    let filter = FrameFilter::Connection(Connection::Bulk);
    let kind = FaultKind::affect_links(NodeSet::All, filter, FrameAction::LimitRate(24_000));
    let faults = vec![create_fault(0..8000, name_replica(0, 0), kind)];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(8000), faults);
    scenario.phases[1].client_interval = Some(millis(100));
    let coverage = assert_scenario_passes(scenario, &[]);
    assert_eq!(coverage.get_count("record.demotion"), 0);
}

#[test]
fn commits_resume_during_the_copy_of_an_emptied_voter_once_the_demoted_replica_returns() {
    for has_takeover in [false, true] {
        let emptied = name_replica(0, 2);
        let drop_pieces =
            FaultKind::affect_links(NodeSet::All, FrameFilter::CatchUp, FrameAction::Drop);
        let mut faults = vec![
            create_fault(0..2600, name_replica(0, 0), FaultKind::Pause),
            create_fault(2500..2700, emptied, FaultKind::Crash(DiskOutcome::Wiped)),
            Fault::new(millis(2500), Fault::WHOLE_PHASE, emptied, drop_pieces),
        ];
        let crash = create_fault(2500..2700, NodeSet::ActiveCoordinator, POWER_LOSS);
        faults.extend(has_takeover.then_some(crash));
        let mut scenario = build_scenario(build_topology(2, 2, 2, 3), millis(3000), faults);
        scenario.phases[1].required_block_count = 4;
        assert_scenario_passes(
            scenario,
            &["record.demotion", "check.progress_under_faults"],
        );
    }
}

#[test]
fn restart_of_one_of_two_replicas_deposes_no_leader() {
    let restart_replica = |index: u64| {
        let start = 1013 * index;
        create_fault(start..start + 500, name_replica(0, 0), POWER_LOSS)
    };
    let faults = Vec::from_iter((0..5).map(restart_replica));
    let scenario = build_scenario(build_topology(2, 2, 1, 2), millis(5000), faults);
    let coverage = assert_scenario_passes(scenario, &[]);
    assert_eq!(coverage.get_count("node.elections"), SEED_COUNT);
}
