//! A failed leader is replaced in bounded time, although the standby runs late.

use std::time::Duration;

use kiroa_protocol::{JobClass, Stage};
use kiroa_simulator::{DiskOutcome, Fault, FaultKind, LatencyLimit, NodeSet, Scenario, Trigger};
use kiroa_types::NodeId;

use crate::support::{
    assert_scenario_passes, build_scenario, build_topology, create_fault, millis, name_replica,
};

const LEADER: NodeId = NodeId::Coordinator(0);
const STANDBY: NodeId = NodeId::Coordinator(1);
const FAILURE_TIME_MS: u64 = 3000;
const PHASE_DURATION_MS: u64 = 9000;

/// The standby is paused for 150 ms of every 300 ms until `lag_end_ms`. No two commits may be over
/// `max_gap` apart.
fn build_lagging_scenario(mut faults: Vec<Fault>, lag_end_ms: u64, max_gap: Duration) -> Scenario {
    let pause_standby = |start| create_fault(start..start + 150, STANDBY, FaultKind::Pause);
    faults.extend((0..lag_end_ms).step_by(300).map(pause_standby));
    let mut scenario = build_scenario(
        build_topology(2, 2, 2, 3),
        millis(PHASE_DURATION_MS),
        faults,
    );
    scenario.client.interval = millis(100);
    scenario.client.leader_poll_interval = Some(millis(25));
    scenario.phases[1].latency_limit = Some(LatencyLimit {
        start: Duration::ZERO,
        max_latency: max_gap,
        is_between_commits: true,
    });
    scenario
}

#[test]
fn failed_leader_is_replaced_within_2_seconds_under_sustained_lag() {
    for kind in [FaultKind::Pause, FaultKind::Crash(DiskOutcome::Intact)] {
        let failure = create_fault(FAILURE_TIME_MS..PHASE_DURATION_MS, LEADER, kind);
        let scenario = build_lagging_scenario(vec![failure], PHASE_DURATION_MS, millis(2000));
        assert_scenario_passes(scenario, &["check.cadence_under_faults"]);
    }
}

/// The leader crashes whenever it has dispatched a block, and restarts within its lease.
#[test]
fn crash_looping_leader_is_replaced_by_a_standby_that_lags_or_once_did() {
    for lag_end_ms in [FAILURE_TIME_MS, PHASE_DURATION_MS] {
        let crash_leader = |start| {
            let crash = create_fault(
                start..start + 200,
                LEADER,
                FaultKind::Crash(DiskOutcome::Intact),
            );
            crash.with_trigger(Trigger::Stage(Stage::Dispatched))
        };
        let crashes = (FAILURE_TIME_MS..PHASE_DURATION_MS)
            .step_by(50)
            .map(crash_leader);
        let scenario = build_lagging_scenario(crashes.collect(), lag_end_ms, millis(3000));
        assert_scenario_passes(scenario, &["check.cadence_under_faults"]);
    }
}

/// The standby must know the zone's shards as lost before its first block, which then needs no backup.
#[test]
fn standby_gives_no_work_to_the_shards_of_a_zone_that_was_paused_with_the_leader() {
    let zone = [
        LEADER,
        NodeId::Shard(0),
        NodeId::Shard(3),
        name_replica(0, 0),
    ];
    let pause = create_fault(100..2000, zone, FaultKind::Pause);
    let mut scenario = build_scenario(build_topology(2, 6, 1, 3), millis(2000), vec![pause]);
    scenario.client.interval = millis(100);
    scenario.client.leader_poll_interval = Some(millis(25));
    scenario.client.preload_probability = 0.0;
    let coverage = assert_scenario_passes(scenario, &["fault.pause"]);
    assert_eq!(coverage.get_count("node.backup_slices"), 0);
}

/// A8: a new leader would forget the final block. It could speed up neither a disk nor an upload.
#[test]
fn stall_that_no_shard_causes_deposes_no_leader_while_one_shard_is_down() {
    let slow_syncs = FaultKind::DelayJobs(JobClass::Log, millis(2500));
    for kind in [slow_syncs, FaultKind::CrashClient] {
        let crash = FaultKind::Crash(DiskOutcome::Intact);
        let faults = vec![
            create_fault(0..PHASE_DURATION_MS, NodeId::Shard(2), crash),
            create_fault(2000..8000, NodeSet::Replicas, kind.clone()),
        ];
        let duration = millis(PHASE_DURATION_MS);
        let mut scenario = build_scenario(build_topology(2, 3, 1, 3), duration, faults);
        scenario.client.interval = millis(100);
        scenario.client.leader_poll_interval = Some(millis(25));
        (scenario.client.upload_probability, scenario.client.timeout) = (1.0, duration);
        let count_elections = |scenario: &Scenario| {
            assert_scenario_passes(scenario.clone(), &[]).get_count("node.elections")
        };
        let election_count = count_elections(&scenario);
        scenario.phases[1].faults.pop();
        assert_eq!(election_count, count_elections(&scenario), "{kind:?}");
    }
}
