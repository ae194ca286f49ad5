//! Without a fault, no node is suspected or replaced, and no work is refused or repeated.

use kiroa_simulator::{Coverage, Scenario, Workload};

use crate::support::{SEED_COUNT, assert_scenario_passes, build_scenario, build_topology, millis};

const OMISSION_COUNTER: &str = "run.large_block_omits_shard";

/// Returns 10 s of blocks of up to 200 transactions, from a client that follows the leader.
pub(crate) fn build_healthy_scenario(coordinator_count: u16, shard_count: u16) -> Scenario {
    let topology = build_topology(coordinator_count, shard_count, 2, 3);
    let mut scenario = build_scenario(topology, millis(10_000), Vec::new());
    if let Workload::Generated(profile) = &mut scenario.workload {
        (profile.account_count, profile.max_transactions) = (400, 200);
    }
    scenario.client.interval = millis(300);
    scenario.client.leader_poll_interval = Some(millis(25));
    scenario.client.query_probability = 0.0;
    scenario
}

/// Runs the first phase of `scenario`, in which the client submits before any coordinator leads.
fn run_startup(scenario: &Scenario) -> Coverage {
    let mut startup = scenario.clone();
    startup.phases.truncate(1);
    assert_scenario_passes(startup, &[])
}

/// Runs `scenario`, in which `counter` must occur. Also returns the kinds of error that follow its
/// first phase.
pub(crate) fn collect_errors(scenario: Scenario, counter: &str) -> (Coverage, Vec<String>) {
    let initial = run_startup(&scenario);
    let coverage = assert_scenario_passes(scenario, &[counter]);
    let errors = (coverage.iter_counts())
        .filter(|&(name, count)| count > initial.get_count(name))
        .filter_map(|(name, _)| Some(name.strip_prefix("error.")?.to_owned()))
        .collect();
    (coverage, errors)
}

#[test]
fn healthy_cluster_uses_every_shard_without_a_suspicion_or_a_second_election() {
    for (coordinator_count, shard_count) in [(1, 2), (2, 2), (2, 8)] {
        for (upload_probability, unplaced_run_probability) in [(0.0, 0.0), (1.0, 0.0), (1.0, 0.05)]
        {
            let mut scenario = build_healthy_scenario(coordinator_count, shard_count);
            scenario.client.upload_probability = upload_probability;
            scenario.client.unplaced_run_probability = unplaced_run_probability;
            // Without a placement, which only a leader sends, the client cuts its uploads at random.
            let expected_omission_count = match upload_probability > 0.0 {
                true => run_startup(&scenario).get_count(OMISSION_COUNTER),
                false => 0,
            };
            let (coverage, errors) = collect_errors(scenario, "run.large_block_on_all_shards");
            let counts = ["shard_suspicions", "attempt_retries", "elections"]
                .map(|name| coverage.get_count(&format!("node.{name}")));
            let case = format!(
                "{coordinator_count} coordinators, {shard_count} shards, upload_probability {upload_probability}, unplaced_run_probability {unplaced_run_probability}"
            );
            assert_eq!((counts, errors), ([0, 0, SEED_COUNT], vec![]), "{case}");
            // An unplaced run can leave its shard without work.
            if unplaced_run_probability == 0.0 {
                let omission_count = coverage.get_count(OMISSION_COUNTER);
                assert_eq!(omission_count, expected_omission_count, "{case}");
            }
        }
    }
}
