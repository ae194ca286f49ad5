//! Short requests to the serial executor, under the faults of random scenarios.

use kiroa_protocol::Stage;
use kiroa_simulator::{Coverage, Fault, FaultKind, Trigger, Workload};
use kiroa_types::NodeId;

use crate::{
    healthy_cluster::build_healthy_scenario,
    support::{
        assert_counters_occur, assert_run_passes, assert_scenario_passes, draw_base_scenario,
        millis,
    },
};

/// P1, P2 and P4. The batches precede their block by enough for a template to be confirmed.
#[test]
fn preloaded_blocks_keep_every_promise_with_templates() {
    let run_chunk = |first_seed: u64| {
        let mut coverage = Coverage::default();
        for seed in (first_seed..320).step_by(8) {
            let mut scenario = draw_base_scenario(seed);
            scenario.options.shard.min_stored_key_count = 1;
            // Under a backlog, shards send no templates.
            scenario.client.window = 1;
            scenario.client.preload_probability = 0.9;
            scenario.client.preload_lead = 4 * scenario.latency + millis(10);
            (
                scenario.client.burst_length,
                scenario.client.speculation_probability,
            ) = (1, 0.0);
            if let Workload::Generated(profile) = &mut scenario.workload {
                profile.max_transactions = profile.max_transactions.max(60);
            }
            // The first executor gets a backup.
            for phase in (scenario.phases.iter_mut())
                .filter(|it| it.latency_limit.is_none() && !it.faults.is_empty())
            {
                let pause = Fault::new(
                    millis(0),
                    phase.duration / 2,
                    NodeId::Shard(0),
                    FaultKind::Pause,
                );
                phase
                    .faults
                    .push(pause.with_trigger(Trigger::Stage(Stage::Planned)));
            }
            coverage.merge_counts(assert_run_passes(&scenario));
        }
        coverage
    };
    let mut coverage = Coverage::default();
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..8).map(|first_seed| {
            // A failure's trace is named after its thread.
            let builder = std::thread::Builder::new().name(format!("templates_{first_seed}"));
            builder.spawn_scoped(scope, move || run_chunk(first_seed))
        }));
        for thread in threads {
            coverage.merge_counts(thread.unwrap().join().unwrap());
        }
    });
    assert_counters_occur(&coverage, &["node.short_requests", "node.bound_templates"]);
}

/// P4: the backup of a paused executor lacks the templates that the short requests name.
#[test]
fn backup_executor_asks_for_the_templates() {
    let mut scenario = build_healthy_scenario(1, 3);
    scenario.options.shard.min_stored_key_count = 1;
    (
        scenario.client.preload_probability,
        scenario.client.preload_lead,
    ) = (1.0, millis(20));
    let create_pause = |shard: u16| {
        let start = millis(1000 + 3000 * u64::from(shard));
        Fault::new(start, millis(300), NodeId::Shard(shard), FaultKind::Pause)
            .with_trigger(Trigger::Stage(Stage::Planned))
    };
    scenario.phases[1].faults = (0..scenario.topology.shard_count)
        .map(create_pause)
        .collect();
    assert_scenario_passes(scenario, &["node.short_requests", "node.template_misses"]);
}
