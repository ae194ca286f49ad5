//! Slow links, on which a repetition only lengthens the queue that it waits for.

use std::time::Duration;

use kiroa_protocol::Connection;
use kiroa_simulator::{
    Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Phase, Scenario, TrafficProfile, Workload,
};

use crate::support::{assert_scenario_passes, build_topology, millis};

fn build_loaded_scenario(shard_count: u16, max_transactions: usize) -> Scenario {
    let mut scenario = Scenario::new(0, build_topology(1, shard_count, 1, 1));
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 2 * max_transactions,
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

/// Every link of the only shard is slow, so no relay helps and no message is lost.
#[test]
fn blocks_commit_on_slow_links_with_few_repeated_reads() {
    for upload_probability in [0.0, 1.0] {
        let mut scenario = build_loaded_scenario(1, 200);
        scenario.client.upload_probability = upload_probability;
        scenario.options.link.max_control_bytes = 1000;
        scenario.options.coordinator.probe_bytes = 64;
        let filter = FrameFilter::Connection(Connection::Bulk);
        let kind = FaultKind::affect_links(NodeSet::All, filter, FrameAction::LimitRate(100_000));
        scenario.phases.push(Phase {
            required_block_count: 12,
            faults: vec![Fault::new(
                Duration::ZERO,
                Fault::WHOLE_PHASE,
                NodeSet::Shards,
                kind,
            )],
            ..Phase::default()
        });
        let coverage = assert_scenario_passes(scenario, &["check.progress_under_faults"]);
        let hedge_count = coverage.get_count("node.read_hedges");
        assert!(hedge_count < 2 * coverage.get_count("node.committed_blocks"));
    }
}
