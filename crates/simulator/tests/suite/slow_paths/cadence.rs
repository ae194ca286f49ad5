//! The cases of seeds that missed the cadence of 300 ms under several lasting faults.
//!
//! Each case shows only in a few timings, so it runs with many seeds.

use std::time::Duration;

use kiroa_simulator::{
    Fault, FaultKind,
    FrameAction::{self, Delay, Drop, LimitRate},
    FrameFilter, LatencyLimit, NodeSet, Phase, Scenario, TrafficProfile, Workload, run_scenario,
};
use kiroa_types::{
    NodeId::{self, Coordinator, Shard},
    Topology,
};

use crate::support::{
    assert_no_known_delay, assert_run_passes, build_topology, millis, name_replica,
};

const LEADER: NodeId = Coordinator(0);
const STANDBY: NodeId = Coordinator(1);

/// Each element of `links` has a sender, a receiver, and what happens to the frames between them.
fn build_scenario(topology: Topology, links: &[(NodeId, NodeId, FrameAction)]) -> Scenario {
    let mut scenario = Scenario::new(0, topology);
    scenario.options.link.max_control_bytes = 300;
    scenario.options.coordinator.min_slice_transactions = 1;
    scenario.latency = millis(1);
    scenario.client.interval = millis(200);
    scenario.client.leader_poll_interval = Some(millis(25));
    let create_fault = |&(sender, receiver, action): &(NodeId, NodeId, FrameAction)| {
        let kind = FaultKind::Link {
            peers: receiver.into(),
            is_inbound: false,
            is_outbound: true,
            filter: FrameFilter::All,
            action,
        };
        Fault::new(millis(50), Fault::WHOLE_PHASE, sender, kind)
    };
    let healthy = Phase {
        duration: millis(500),
        ..Phase::default()
    };
    let faulty = Phase {
        duration: millis(2500),
        latency_limit: Some(LatencyLimit {
            start: millis(800),
            max_latency: millis(300),
            is_between_commits: false,
        }),
        faults: links.iter().map(create_fault).collect(),
        ..Phase::default()
    };
    scenario.phases.extend([healthy, faulty]);
    scenario
}

fn assert_seeds_pass(mut scenario: Scenario, seed_count: u64) {
    for seed in 0..seed_count {
        scenario.seed = seed;
        assert_run_passes(&scenario);
    }
}

/// Seed 52000717 at `f2412e7`. Shard 1 is slow, and a relay reaches shard 0 quickly.
#[test]
fn small_messages_do_not_return_to_a_link_with_a_low_rate() {
    let links = [
        (LEADER, Shard(0), LimitRate(100_000)),
        (Shard(1), LEADER, Delay(millis(25))),
        (Shard(0), Shard(1), Delay(millis(100))),
        (Shard(1), name_replica(0, 0), Delay(millis(25))),
    ];
    let mut scenario = build_scenario(build_topology(3, 2, 1, 1), &links);
    scenario.client.preload_probability = 0.9;
    scenario.client.forwarding_probability = 1.0;
    assert_seeds_pass(scenario, 50);
}

/// Seed 9004106 at `d1c0908`.
#[test]
fn statuses_bypass_a_link_with_a_low_rate() {
    let [first, second] = [0, 1].map(|partition| name_replica(partition, 0));
    let links = [
        (LEADER, Shard(0), Delay(millis(500))),
        (LEADER, first, Delay(millis(500))),
        (first, LEADER, Delay(millis(500))),
        (second, LEADER, LimitRate(100_000)),
        (Shard(1), STANDBY, Delay(millis(25))),
        (Shard(0), Shard(1), Drop),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 2, 1), &links);
    (scenario.client.interval, scenario.client.window) = (millis(100), 2);
    scenario.client.upload_probability = 1.0;
    assert_seeds_pass(scenario, 100);
}

/// Seed 52009250 at `f2412e7`: heartbeats take a relay whose rate is
/// low too, and return to the slower direct link when that relay has a queue.
#[test]
fn leader_and_shards_with_many_slow_links_keep_the_cadence() {
    let get_replica = |partition| name_replica(partition, 0);
    let links = [
        (LEADER, Shard(2), LimitRate(500_000)),
        (get_replica(5), LEADER, Delay(millis(500))),
        (LEADER, get_replica(6), LimitRate(100_000)),
        (LEADER, get_replica(7), LimitRate(100_000)),
        (Shard(0), get_replica(6), LimitRate(500_000)),
        (Shard(0), get_replica(7), LimitRate(500_000)),
        (get_replica(7), Shard(0), LimitRate(500_000)),
        (Shard(1), LEADER, Delay(millis(500))),
        (get_replica(0), Shard(1), Delay(millis(500))),
        (Shard(1), get_replica(3), Delay(millis(25))),
        (get_replica(3), Shard(1), Delay(millis(25))),
    ];
    let mut scenario = build_scenario(build_topology(2, 3, 8, 1), &links);
    scenario.options.coordinator.pipeline_depth = 1;
    scenario.options.coordinator.lookback_depth = 0;
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 5,
        idle_account_count: 100,
        max_transactions: 48,
        min_fee: 0,
        chain_probability: 0.3,
        sweep_probability: 0.2,
    });
    (scenario.client.window, scenario.client.query_probability) = (1, 0.2);
    scenario.client.speculation_probability = 0.3;
    assert_seeds_pass(scenario, 500);
}

/// Seed 7024802 at `d1c0908`: the leader's only route to the only
/// usable shard has a low rate, and blocks do not overlap.
#[test]
fn leader_whose_only_route_to_a_shard_has_a_low_rate_is_replaced_in_time() {
    let [first, second] = [0, 1].map(|partition| name_replica(partition, 0));
    let mut links = vec![
        (LEADER, STANDBY, LimitRate(500_000)),
        (LEADER, Shard(1), LimitRate(500_000)),
        (LEADER, first, Drop),
        (Shard(0), STANDBY, Drop),
    ];
    for (sender, receiver, action) in [
        (LEADER, second, Drop),
        (Shard(0), Shard(1), Drop),
        (Shard(0), first, Drop),
        (Shard(0), second, Delay(millis(100))),
    ] {
        links.extend([(sender, receiver, action), (receiver, sender, action)]);
    }
    let mut scenario = build_scenario(build_topology(2, 2, 2, 1), &links);
    scenario.options.coordinator.pipeline_depth = 1;
    scenario.client.window = 40;
    scenario.client.upload_probability = 1.0;
    assert_seeds_pass(scenario, 1000);
}

/// A known issue; see docs/known-issues.md. Seed 7036583 at `d1c0908`: the leader's rate suffices for its
/// probes, but not for the runs that it forwards for a burst of proposals.
#[test]
#[should_panic(expected = "within the known bound: cadence")]
fn leader_that_is_slow_only_under_forwarded_runs_is_replaced_in_time() {
    let mut scenario = build_scenario(build_topology(2, 3, 1, 3), &[]);
    let faults = [
        (LEADER, FaultKind::LimitRate(2_000_000)),
        (Shard(0), FaultKind::CutClient),
    ];
    let create_fault = |(node, kind)| Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, node, kind);
    scenario.phases[2].faults = faults.map(create_fault).into();
    scenario.client.interval = millis(100);
    scenario.client.speculation_probability = 0.3;
    scenario.client.preload_probability = 0.9;
    scenario.client.upload_probability = 1.0;
    assert_no_known_delay(scenario, 0..2000, millis(600));
}

/// Seed 63040889 at `fc40054`: during a burst of blocks, the leader's
/// heartbeats to the replicas fill its link, and assignments and programs queue behind them.
#[test]
fn leader_that_is_slow_only_under_its_heartbeats_is_replaced_in_time() {
    let mut scenario = build_scenario(build_topology(3, 2, 2, 3), &[]);
    let kind = FaultKind::LimitRate(2_000_000);
    let fault = Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, LEADER, kind);
    scenario.phases[2].faults.push(fault);
    scenario.options.coordinator.pipeline_depth = 2;
    scenario.options.shard.max_preloaded_bytes = 8192;
    (scenario.client.interval, scenario.client.window) = (millis(100), 40);
    scenario.client.preload_probability = 0.2;
    scenario.client.upload_probability = 1.0;
    assert_seeds_pass(scenario, 500);
}

/// Seed 50004920 at `37e8d8c`: a needed replica's statuses queue on a
/// link with a low rate, and few of its relays work.
#[test]
fn statuses_leave_a_link_with_a_low_rate_in_time_if_most_relays_are_slow() {
    let [first, second, third] = [0, 1, 2].map(|replica| name_replica(0, replica));
    let links = [
        (third, LEADER, LimitRate(100_000)),
        (LEADER, Shard(1), Delay(millis(500))),
        (Shard(1), LEADER, Delay(millis(500))),
        (LEADER, first, Delay(millis(100))),
        (STANDBY, first, Delay(millis(500))),
        (LEADER, second, Drop),
        (Shard(0), STANDBY, Drop),
        (Shard(0), Shard(1), Drop),
        (Shard(1), Shard(0), Drop),
        (Shard(0), second, Drop),
        (Shard(0), third, Drop),
        (first, Shard(1), Drop),
        (first, second, Drop),
        (second, first, Drop),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 1, 3), &links);
    scenario.options.coordinator.pipeline_depth = 2;
    scenario.client.interval = millis(100);
    scenario.client.speculation_probability = 0.3;
    assert_seeds_pass(scenario, 500);
}

/// A known issue; see docs/known-issues.md. Probes pass between the shards, so only blocks find each pair that
/// drops their data, with a retry each time.
#[test]
#[should_panic(expected = "within the known bound: cadence")]
fn shards_that_all_drop_each_others_data_are_separated_in_time() {
    let mut scenario = build_scenario(build_topology(1, 4, 1, 1), &[]);
    let kind = FaultKind::affect_links(NodeSet::Shards, FrameFilter::DataPath, Drop);
    let fault = Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, NodeSet::Shards, kind);
    scenario.phases[2].faults.push(fault);
    assert_no_known_delay(scenario, 0..2000, millis(1500));
}

/// Seed 72012695 at `3e42cad`: a shard of 100 kbit/s holds a slice whose
/// first backup is paused.
#[test]
fn slow_shard_with_a_paused_backup_delays_no_block() {
    let links = [
        (LEADER, name_replica(0, 0), Drop),
        (LEADER, Shard(0), Drop),
        (Shard(0), Shard(2), Drop),
        (Shard(2), Shard(0), Drop),
        (Shard(3), Shard(0), Drop),
    ];
    let mut scenario = build_scenario(build_topology(2, 5, 1, 1), &links);
    let faults = [
        (Shard(1), FaultKind::LimitRate(100_000)),
        (Shard(4), FaultKind::Pause),
    ];
    let create_fault = |(node, kind)| Fault::new(millis(60), Fault::WHOLE_PHASE, node, kind);
    scenario.phases[2].faults.extend(faults.map(create_fault));
    scenario.options.coordinator.pipeline_depth = 1;
    scenario.options.coordinator.min_slice_transactions = 3;
    scenario.options.shard.max_preloaded_bytes = 8192;
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 8,
        idle_account_count: 0,
        max_transactions: 6,
        min_fee: 0,
        chain_probability: 0.3,
        sweep_probability: 0.6,
    });
    scenario.client.interval = millis(100);
    scenario.client.speculation_probability = 0.8;
    scenario.client.preload_probability = 0.9;
    scenario.client.upload_probability = 1.0;
    assert_seeds_pass(scenario, 1000);
}

/// Seed 90005878 at `5b34f5b`: small blocks use few shards, so
/// the client finds only late that it reaches neither a slice's first host nor its backup.
#[test]
fn run_reaches_a_slice_in_time_if_the_client_is_cut_from_its_host_and_its_backup() {
    let mut scenario = build_scenario(build_topology(1, 8, 1, 1), &[]);
    let shards = NodeSet::List(Vec::from_iter((0..4).map(Shard)));
    let fault = Fault::new(millis(50), Fault::WHOLE_PHASE, shards, FaultKind::CutClient);
    scenario.phases[2].faults.push(fault);
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 8,
        idle_account_count: 0,
        max_transactions: 2,
        min_fee: 0,
        chain_probability: 0.3,
        sweep_probability: 0.2,
    });
    (scenario.client.interval, scenario.client.window) = (millis(100), 8);
    scenario.client.forwarding_probability = 0.5;
    scenario.client.upload_probability = 0.5;
    assert_seeds_pass(scenario, 1000);
}

/// Seed 54013242 at `a83484bb`: after an outage, a read by digest overtakes its keys. The only replica
/// refuses it while the link still awaits an acknowledgement from that replica.
#[test]
fn read_is_repeated_at_once_if_the_only_replica_lacks_its_stored_keys() {
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), &[]);
    let kind = FaultKind::affect_links(NodeSet::Replicas, FrameFilter::All, Drop);
    let create_fault = |index: u64| {
        let start = millis(800 + 170 * index);
        Fault::new(start, millis(40), NodeSet::Shards, kind.clone())
    };
    scenario.phases[2].faults = (0..8).map(create_fault).collect();
    scenario.options.shard.min_stored_key_count = 1;
    scenario.client.preload_probability = 1.0;
    scenario.client.preload_lead = millis(1);
    scenario.client.upload_probability = 1.0;
    assert_seeds_pass(scenario, 200);
}

/// The faults of seed 54002318 at `a83484bb`. The leader's only good relay to replica 0 is shard 1,
/// which it reaches 25 ms late. The other has 100 kbit/s, and answers empty probes sooner.
fn build_slow_routes_scenario() -> Scenario {
    let [first, second, third] = [0, 1, 2].map(|replica| name_replica(0, replica));
    let others = [0, 1, 2].map(|replica| name_replica(1, replica));
    let links = [
        (LEADER, STANDBY, Drop),
        (LEADER, Shard(1), Delay(millis(25))),
        (LEADER, second, Delay(millis(500))),
        (LEADER, third, Delay(millis(100))),
        (STANDBY, Shard(0), Delay(millis(100))),
        (STANDBY, second, Drop),
        (Shard(0), Shard(1), Drop),
        (Shard(0), first, LimitRate(100_000)),
        (Shard(0), others[0], Drop),
        (Shard(1), Shard(0), Drop),
        (Shard(1), second, Drop),
        (first, LEADER, Drop),
        (first, Shard(0), LimitRate(100_000)),
        (first, second, Delay(millis(500))),
        (first, others[1], Drop),
        (second, LEADER, Delay(millis(500))),
        (third, second, Delay(millis(500))),
        (third, others[1], Drop),
        (others[0], LEADER, Delay(millis(100))),
        (others[0], Shard(0), Drop),
        (others[0], second, Delay(millis(100))),
        (others[1], STANDBY, Delay(millis(100))),
        (others[1], Shard(0), Drop),
        (others[1], first, Drop),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 2, 3), &links);
    scenario.latency = Duration::from_micros(20);
    scenario.options.coordinator.min_slice_transactions = 3;
    scenario.client.speculation_probability = 0.3;
    scenario.client.upload_probability = 1.0;
    scenario
}

#[test]
fn link_leaves_a_relay_with_a_low_rate_in_nearly_all_runs() {
    let mut scenario = build_slow_routes_scenario();
    let late_seeds = Vec::from_iter((0..50).filter(|&seed| {
        scenario.seed = seed;
        run_scenario(&scenario).violation.is_some()
    }));
    assert!(late_seeds.len() <= 2, "{late_seeds:?}");
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "within the known bound: cadence")]
fn blocks_commit_in_time_if_most_routes_to_two_replicas_are_slow() {
    assert_no_known_delay(build_slow_routes_scenario(), 0..2000, millis(1500));
}
