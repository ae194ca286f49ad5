//! A failed leader is replaced in bounded time, although the standby runs late.

use std::time::Duration;

use kiroa_protocol::{JobClass, Stage};
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, LatencyLimit, NodeSet, Scenario,
    Trigger,
};
use kiroa_types::NodeId;

use crate::support::{
    SEED_COUNT, assert_run_passes, assert_scenario_passes, build_scenario, build_topology,
    create_fault, millis, name_replica,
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

/// The standby's request to the leader expires during the outage, so that census never completes.
#[test]
fn margin_does_not_delay_the_takeover_from_a_crashed_leader_after_an_outage_of_the_standby() {
    let outage = FaultKind::affect_links(NodeSet::All, FrameFilter::All, FrameAction::Drop);
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let faults = vec![
        create_fault(2500..5000, STANDBY, outage),
        create_fault(6000..PHASE_DURATION_MS, LEADER, crash),
    ];
    let scenario = build_lagging_scenario(faults, 2000, millis(700));
    assert_scenario_passes(scenario, &["check.cadence_under_faults"]);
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

/// Returns a cluster in three zones that commits a block every 100 ms, with late messages.
fn build_paced_scenario(faults: Vec<Fault>) -> Scenario {
    let mut scenario = build_scenario(build_topology(2, 6, 2, 3), millis(5000), faults);
    scenario.latency = millis(1);
    scenario.client.interval = millis(100);
    scenario.client.leader_poll_interval = Some(millis(25));
    (
        scenario.client.upload_probability,
        scenario.client.preload_probability,
    ) = (1.0, 0.0);
    scenario.phases[1].noise.tail_delay = 0.01;
    scenario
}

fn limit_latency(scenario: &mut Scenario, start_ms: u64, max_latency_ms: u64) {
    scenario.phases[1].latency_limit = Some(LatencyLimit {
        start: millis(start_ms),
        max_latency: millis(max_latency_ms),
        is_between_commits: false,
    });
}

/// Returns the fault that drops what the zone of `coordinator` sends to the other zones.
fn mute_zone(times_ms: std::ops::Range<u64>, coordinator: u16) -> Fault {
    let zone = NodeSet::from([
        NodeId::Coordinator(coordinator),
        NodeId::Shard(coordinator),
        NodeId::Shard(coordinator + 3),
        name_replica(0, coordinator),
        name_replica(1, coordinator),
    ]);
    let kind = FaultKind::Link {
        peers: NodeSet::Complement(zone.clone().into()),
        is_inbound: false,
        is_outbound: true,
        filter: FrameFilter::All,
        action: FrameAction::Drop,
    };
    create_fault(times_ms, zone, kind)
}

/// Returns the elections of all seeds of `scenario`, without the first of each.
fn count_takeovers(scenario: Scenario) -> u64 {
    assert_scenario_passes(scenario, &[]).get_count("node.elections") - SEED_COUNT
}

#[test]
fn leader_whose_zone_sends_nothing_is_replaced_before_its_lease_ends() {
    let mut scenario = build_paced_scenario(vec![mute_zone(2000..5000, 0)]);
    limit_latency(&mut scenario, 1000, 300);
    assert_eq!(count_takeovers(scenario), SEED_COUNT);
}

/// A standby whose timer was 100 ms late would otherwise wait for the lease and another 500 ms.
#[test]
fn one_pause_of_the_standby_hardly_delays_the_takeover_from_a_lost_zone() {
    let pause = create_fault(1830..1970, STANDBY, FaultKind::Pause);
    let mut scenario = build_paced_scenario(vec![pause, mute_zone(2100..5000, 0)]);
    limit_latency(&mut scenario, 1000, 550);
    assert_eq!(count_takeovers(scenario), SEED_COUNT);
}

#[test]
fn leader_stays_when_the_zone_of_its_standby_or_a_third_one_is_lost_and_returns() {
    for (zone, duration_ms) in [(1, 120), (1, 200), (1, 1000), (2, 1000)] {
        let fault = mute_zone(2000..2000 + duration_ms, zone);
        assert_eq!(count_takeovers(build_paced_scenario(vec![fault])), 0);
    }
}

#[test]
fn leader_stays_after_one_pause_that_is_shorter_than_its_lease() {
    let takeover_counts = [150, 190].map(|duration_ms| {
        let pause = create_fault(2000..2000 + duration_ms, LEADER, FaultKind::Pause);
        count_takeovers(build_paced_scenario(vec![pause]))
    });
    assert_eq!(takeover_counts, [0; 2]);
}

/// Each node disconnects a removed standby at its own time, within `skew_ms`. The standby can thus
/// lose the leader and one replica first, as if their zone had failed.
#[test]
fn removed_standby_starts_no_election_while_its_peers_disconnect_it() {
    let takeover_counts = [400, 3000].map(|skew_ms| {
        let removal = create_fault(0..skew_ms, STANDBY, FaultKind::Leave);
        let topology = build_topology(2, 3, 1, 3);
        let mut scenario = build_scenario(topology, millis(skew_ms + 2500), vec![removal]);
        scenario.client.interval = millis(1000);
        let count_seed_takeovers = |seed| {
            scenario.seed = seed;
            assert_run_passes(&scenario).get_count("node.elections") - 1
        };
        (0..64).map(count_seed_takeovers).sum::<u64>()
    });
    assert_eq!(takeover_counts, [0; 2]);
}

/// Beside busy programs, a job waits for a core although timers and messages do not.
fn delay_jobs(nodes: impl Into<NodeSet>) -> Fault {
    let delay = FaultKind::DelayJobs(JobClass::Critical, millis(70));
    create_fault(1000..5000, nodes, delay)
}

#[test]
fn leader_whose_jobs_wait_for_a_core_hands_over_within_2_seconds_without_a_late_block() {
    let mut scenario = build_paced_scenario(vec![delay_jobs(LEADER)]);
    (scenario.client.interval, scenario.client.window) = (millis(300), 1);
    for (start_ms, max_latency_ms) in [(500, 300), (3000, 75)] {
        limit_latency(&mut scenario, start_ms, max_latency_ms);
        let coverage = assert_scenario_passes(scenario.clone(), &["node.handovers"]);
        assert_eq!(coverage.get_count("node.elections"), 2 * SEED_COUNT);
    }
}

#[test]
fn leader_stays_if_the_jobs_of_its_standby_wait_as_long() {
    let scenario = build_paced_scenario(vec![delay_jobs(NodeSet::Coordinators)]);
    let coverage = assert_scenario_passes(scenario, &["node.processor_probes"]);
    assert_eq!(coverage.get_count("node.elections"), SEED_COUNT);
}
