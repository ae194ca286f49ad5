//! T11: on a slow disk or link, a backlog costs about the time and the work of one block at a time.

use std::time::Duration;

use kiroa_simulator::{
    Fault, FaultKind, LatencyLimit, NodeSet, Phase, Scenario, TrafficProfile, Workload,
    run_scenario,
};

use crate::support::{build_topology, millis};

/// The cluster starts, and the window adapts, before the blocks are counted.
const WARM_UP_TIME: Duration = millis(6000);

/// Every replica has the fault `kind` for `duration` after the warm-up.
fn build_scenario(max_transactions: usize, duration: Duration, kind: FaultKind) -> Scenario {
    let mut scenario = Scenario::new(0, build_topology(1, 4, 1, 3));
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 4000,
        idle_account_count: 20_000,
        max_transactions,
        min_fee: 0,
        chain_probability: 0.0,
        sweep_probability: 0.0,
    });
    scenario.options.link.max_control_bytes = 1000;
    scenario.options.coordinator.probe_bytes = 64;
    scenario.options.replica.catch_up_reply_bytes = 64 << 10;
    scenario.options.shard.initial_hedge_credit_keys = max_transactions / 10;
    scenario.client.interval = millis(5);
    scenario.client.query_probability = 0.0;
    scenario.client.timeout = millis(30_000);
    scenario.client.upload_probability = 1.0;
    scenario.phases = vec![Phase {
        duration: WARM_UP_TIME + duration,
        latency_limit: Some(LatencyLimit {
            start: WARM_UP_TIME,
            max_latency: duration / 2,
            is_between_commits: true,
        }),
        faults: vec![Fault::new(
            Duration::ZERO,
            Fault::WHOLE_PHASE,
            NodeSet::Replicas,
            kind,
        )],
        ..Phase::default()
    }];
    scenario
}

/// Requires of a backlog at least 85% of the speed of one block at a time, and at most 1.2 times its
/// `counter` for each transaction.
fn assert_backlog_is_efficient(mut scenario: Scenario, counter: &str) {
    let [(serial_count, serial_cost), (block_count, cost)] = [1, 16].map(|window| {
        scenario.client.window = window;
        let report = run_scenario(&scenario);
        assert_eq!(report.violation, None, "with a window of {window}");
        let get_count = |name| report.coverage.get_count(name) as f64;
        let cost = get_count(counter) / get_count("node.committed_transactions");
        (report.block_latencies.len(), cost)
    });
    let description = format!(
        "{:?}: a backlog commits {block_count} blocks with {cost:.1} {counter}, and one block at a time \
         {serial_count} with {serial_cost:.1}",
        scenario.phases[0].faults[0].kind
    );
    assert!(
        100 * block_count >= 85 * serial_count && cost <= 1.2 * serial_cost,
        "{description}"
    );
}

#[test]
fn backlog_on_slow_disks_is_as_efficient_as_one_block_at_a_time() {
    for reads_per_second in [100, 500] {
        let kind = FaultKind::LimitReadRate(reads_per_second);
        let mut scenario = build_scenario(40, millis(4_000_000) / reads_per_second, kind);
        let Workload::Generated(traffic) = &mut scenario.workload else {
            unreachable!("the blocks are generated")
        };
        // The cache holds the buckets of the client's window, as a node's window in bytes ensures.
        traffic.idle_account_count = 200_000;
        let storage = &mut scenario.options.replica.storage;
        (storage.memory_bytes, storage.segment_count) = (6_000_000, Some(8));
        assert_backlog_is_efficient(scenario, "node.bucket_reads");
    }
}

#[test]
fn backlog_on_slow_links_of_the_replicas_is_as_efficient_as_one_block_at_a_time() {
    for bits_per_second in [1_000_000, 2_000_000] {
        let scenario = build_scenario(300, millis(12_000), FaultKind::LimitRate(bits_per_second));
        assert_backlog_is_efficient(scenario, "run.block_message_bytes");
    }
}
