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
    let faults = (0..4)
        .map(|index| {
            let start = millis(100 + 2000 * index);
            Fault::new(
                start,
                millis(1200),
                NodeSet::Shards,
                block_summaries.clone(),
            )
        })
        .collect();
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(8000), faults);
    scenario.options.coordinator.request_timeout = millis(600);
    scenario.client.timeout = millis(350);
    // Empty blocks are equal, so the new chain can repeat a block of an abandoned stream.
    if let Workload::Generated(profile) = &mut scenario.workload {
        profile.max_transactions = 1;
    }
    scenario.client.window = 12;
    scenario.client.upload_probability = 1.0;
    scenario.client.replacement_probability = 0.7;
    assert_scenario_passes(scenario, &["client.replaced_block", "error.not_active"]);
}
