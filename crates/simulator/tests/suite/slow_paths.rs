//! Lasting faults that blocks alone do not expose. One second after their onset, blocks must be
//! about as fast as in a healthy cluster.

mod cadence;

use std::time::Duration;

use kiroa_simulator::{
    Coverage, Fault, FaultKind, FrameAction, FrameFilter, LatencyLimit, NodeSet, Phase, Scenario,
    run_scenario,
};
use kiroa_types::{NodeId, Topology};

use crate::support::{
    SEED_COUNT, assert_run_passes, assert_scenario_passes, build_topology, millis, name_replica,
};

const DELAY: FrameAction = FrameAction::Delay(millis(25));
/// Below one round trip through [`DELAY`].
const MAX_LATENCY: Duration = millis(45);

fn affect_links(node: impl Into<NodeSet>, peers: impl Into<NodeSet>, action: FrameAction) -> Fault {
    let kind = FaultKind::affect_links(peers.into(), FrameFilter::All, action);
    Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, node, kind)
}

fn build_faulty_scenario(topology: Topology, faults: Vec<Fault>) -> Scenario {
    let mut scenario = Scenario::new(0, topology);
    scenario.options.link.max_control_bytes = 300;
    scenario.client.interval = millis(100);
    scenario.client.leader_poll_interval = Some(millis(25));
    scenario.client.upload_probability = 1.0;
    let healthy = Phase {
        duration: millis(500),
        ..Phase::default()
    };
    let faulty = Phase {
        duration: millis(3000),
        latency_limit: Some(LatencyLimit {
            start: millis(1000),
            max_latency: MAX_LATENCY,
            is_between_commits: false,
        }),
        faults,
        ..Phase::default()
    };
    scenario.phases.extend([healthy, faulty]);
    scenario
}

fn assert_latency_recovers(topology: Topology, faults: Vec<Fault>) -> Coverage {
    let scenario = build_faulty_scenario(topology, faults);
    assert_scenario_passes(scenario, &["check.cadence_under_faults"])
}

#[test]
fn healthy_cluster_keeps_its_leader_and_starts_no_backup() {
    let coverage = assert_latency_recovers(build_topology(2, 4, 2, 3), Vec::new());
    assert_eq!(coverage.get_count("node.elections"), SEED_COUNT);
    assert_eq!(coverage.get_count("node.backup_slices"), 0);
}

#[test]
fn shard_of_two_with_a_low_rate_loses_its_work() {
    let kind = FaultKind::LimitRate(500_000);
    let fault = Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, NodeId::Shard(0), kind);
    let mut scenario = build_faulty_scenario(build_topology(1, 2, 2, 1), vec![fault]);
    // At the longer interval, blocks give no evidence in time.
    for interval in [100, 600].map(millis) {
        scenario.client.interval = interval;
        assert_scenario_passes(scenario.clone(), &["check.cadence_under_faults"]);
    }
}

/// A late block must not look like load on the coordinator's host, which would stop the path probes.
#[test]
fn shard_of_two_with_a_low_rate_delays_no_burst() {
    let kind = FaultKind::LimitRate(500_000);
    let fault = Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, NodeId::Shard(0), kind);
    let mut scenario = build_faulty_scenario(build_topology(1, 2, 2, 1), vec![fault]);
    (scenario.client.burst_length, scenario.client.interval) = (3, millis(800));
    // Only some timings show it.
    for seed in 0..200 {
        scenario.seed = seed;
        assert_run_passes(&scenario);
    }
}

#[test]
fn slow_majority_of_the_shards_loses_its_work() {
    let faults = (0..7).map(|id| affect_links(NodeId::Shard(id), NodeSet::All, DELAY));
    assert_latency_recovers(build_topology(1, 8, 1, 3), faults.collect());
}

/// Coordinator 1 relays between the shard and every node except the replica.
#[test]
fn shard_whose_only_route_to_a_replica_is_slow_does_not_return() {
    let (shard, replica) = (NodeId::Shard(0), name_replica(0, 0));
    let faults = vec![
        affect_links(shard, replica, DELAY),
        affect_links(shard, NodeId::Shard(1), FrameAction::Drop),
        affect_links(shard, NodeId::Coordinator(0), FrameAction::Drop),
        affect_links(replica, NodeId::Coordinator(1), FrameAction::Drop),
    ];
    assert_latency_recovers(build_topology(2, 2, 1, 1), faults);
}

/// Each shard lacks the link to one of the two possible relays. The one that is suspected for a late
/// block must not return.
#[test]
fn two_shards_whose_only_route_to_each_other_is_slow_do_not_share_blocks() {
    let [first, second] = [0, 1].map(NodeId::Shard);
    let faults = vec![
        affect_links(first, second, FrameAction::Delay(millis(100))),
        affect_links(first, NodeId::Coordinator(0), FrameAction::Drop),
        affect_links(second, name_replica(0, 0), FrameAction::Drop),
    ];
    assert_latency_recovers(build_topology(1, 2, 1, 1), faults);
}

#[test]
fn leader_that_is_slightly_slow_is_replaced() {
    let delay = FaultKind::affect_links(NodeSet::All, FrameFilter::All, DELAY);
    for kind in [delay, FaultKind::Starve(16), FaultKind::LimitRate(500_000)] {
        let fault = Fault::new(
            Duration::ZERO,
            Fault::WHOLE_PHASE,
            NodeSet::ActiveCoordinator,
            kind,
        );
        assert_latency_recovers(build_topology(2, 2, 1, 3), vec![fault]);
    }
}

/// Such a leader is prompt in some rounds, so about 0.1% of the seeds replace it late; see
/// docs/known-issues.md.
#[test]
fn starved_leader_is_replaced_within_one_second_in_most_runs_and_within_two_in_all() {
    let (leader, kind) = (NodeSet::ActiveCoordinator, FaultKind::Starve(16));
    let fault = Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, leader, kind);
    let mut scenario = build_faulty_scenario(build_topology(2, 2, 1, 3), vec![fault]);
    let mut late_seeds = Vec::new();
    for seed in 0..100 {
        scenario.seed = seed;
        if run_scenario(&scenario).violation.is_some() {
            let mut bounded_scenario = scenario.clone();
            let limit = bounded_scenario.phases[2].latency_limit.as_mut().unwrap();
            limit.start = millis(2000);
            assert_run_passes(&bounded_scenario);
            late_seeds.push(seed);
        }
    }
    assert!(late_seeds.len() <= 1, "{late_seeds:?}");
}

#[test]
fn saturated_leader_is_not_replaced_for_a_small_difference() {
    let mut scenario = Scenario::new(0, build_topology(2, 2, 1, 3));
    scenario.options.coordinator.backup_burst_bytes = 1;
    let warm_up = Phase {
        duration: millis(300),
        ..Phase::default()
    };
    let faulty = Phase {
        duration: millis(1500),
        faults: vec![affect_links(
            NodeSet::ActiveCoordinator,
            NodeSet::All,
            FrameAction::Delay(millis(12)),
        )],
        ..Phase::default()
    };
    scenario.phases.extend([warm_up, faulty]);
    let coverage = assert_scenario_passes(scenario, &["frame.delayed"]);
    assert_eq!(coverage.get_count("node.elections"), SEED_COUNT);
}
