//! Final manifests whose runs do not arrive, and the rivals that replace them.

use kiroa_simulator::{Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Workload};

use crate::support::{assert_scenario_passes, build_scenario, build_topology, millis};

/// The client abandons streams whose submissions still wait, and replaces their lowest block. None
/// of those submissions may commit after an earlier one of its stream lost to a rival.
#[test]
fn replacing_a_manifest_ends_the_submissions_that_follow_it() {
    let block_summaries = FaultKind::affect_links(
        NodeSet::Coordinators,
        FrameFilter::Kind("summary"),
        FrameAction::Drop,
    );
    let create_fault = |index: u64| {
        let start = millis(100 + 1300 * index);
        Fault::new(start, millis(900), NodeSet::Shards, block_summaries.clone())
    };
    let faults = (0..6).map(create_fault).collect();
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(7800), faults);
    scenario.options.coordinator.request_timeout = millis(600);
    // Few empty blocks differ, so the new chain can repeat a block of an abandoned stream.
    if let Workload::Generated(profile) = &mut scenario.workload {
        (profile.account_count, profile.max_transactions) = (2, 0);
    }
    let client = &mut scenario.client;
    (client.timeout, client.interval) = (millis(320), millis(100));
    (client.window, client.burst_length) = (24, 12);
    client.query_probability = 0.0;
    client.upload_probability = 1.0;
    client.replacement_probability = 0.5;
    assert_scenario_passes(scenario, &["client.replaced_block", "error.not_active"]);
}
