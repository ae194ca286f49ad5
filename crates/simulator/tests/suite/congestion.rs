//! Backlogs and slow links, under which a repetition only lengthens the queue that it waits for.

use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, LatencyLimit, NodeSet, Phase, Scenario, TrafficProfile, Workload,
};

use crate::support::{assert_scenario_passes, build_topology, millis};

fn build_loaded_scenario(shard_count: u16, max_transactions: usize) -> Scenario {
    let mut scenario = Scenario::new(0, build_topology(1, shard_count, 1, 1));
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 12,
        idle_account_count: 0,
        max_transactions,
        min_fee: 0,
        chain_probability: 0.1,
        sweep_probability: 0.01,
    });
    scenario.client.query_probability = 0.0;
    scenario.client.timeout = millis(30_000);
    scenario
}

#[test]
fn backlog_commits_soon_after_repeated_restarts_of_all_shards() {
    let mut scenario = build_loaded_scenario(3, 6);
    scenario.options.coordinator.min_slice_transactions = 1;
    scenario.options.coordinator.backup_burst_bytes = 1;
    (scenario.client.window, scenario.client.burst_length) = (100, 60);
    scenario.client.interval = millis(400);
    let restart_shards = |index: u64| {
        let kind = FaultKind::Crash(DiskOutcome::Intact);
        Fault::new(millis(200 + 300 * index), millis(20), NodeSet::Shards, kind)
    };
    scenario.phases.push(Phase {
        duration: millis(16_000),
        latency_limit: Some(LatencyLimit {
            start: millis(1200),
            max_latency: millis(12_000),
        }),
        faults: (0..4).map(restart_shards).collect(),
        ..Phase::default()
    });
    assert_scenario_passes(scenario, &["check.cadence_under_faults"]);
}
