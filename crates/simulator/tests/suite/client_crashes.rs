//! A client that dies with blocks in flight, and a successor that resubmits one block at a time.

use kiroa_simulator::{Fault, FaultKind, NodeSet};

use crate::support::{assert_scenario_passes, build_scenario, build_topology, millis};

/// The manifests of up to `window` blocks reach the coordinator without their runs, and the status
/// reports a stall before the successor starts.
fn assert_successor_commits(window: u64) {
    let crash = Fault::new(
        millis(100),
        millis(2000),
        NodeSet::All,
        FaultKind::CrashClient,
    );
    let mut scenario = build_scenario(build_topology(1, 3, 1, 1), millis(2200), vec![crash]);
    scenario.client.upload_probability = 1.0;
    scenario.client.window = window;
    scenario.client.timeout = millis(10_000);
    scenario.phases[1].required_block_count = window + 2;
    assert_scenario_passes(
        scenario,
        &["fault.client_crash", "check.progress_under_faults"],
    );
}

#[test]
fn restarted_client_ends_the_stall_of_its_predecessor() {
    assert_successor_commits(1);
}

#[test]
fn restarted_client_commits_one_block_at_a_time_below_a_backlog_without_runs() {
    assert_successor_commits(40);
}
