//! Changes of a partition's replicas under load. Every run checks P1 to P5.

use kiroa_simulator::{DiskOutcome, Fault, FaultKind, LatencyLimit, NodeSet, Trigger};

use crate::support::{
    SEED_COUNT, assert_scenario_passes, build_scenario, build_topology, create_fault, millis,
    name_replica,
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
