//! Shards and coordinators that join and leave a running cluster.

use kiroa_simulator::{Coverage, Fault, FaultKind, NodeSet, Phase, Scenario};
use kiroa_types::{Hash, NodeId};

use crate::support::{assert_counters_occur, assert_run_passes, draw_base_scenario, millis};

/// Adds two shards and a coordinator to the scenario of `seed`, and removes random ones, during its
/// phase of arbitrary faults. Returns `None` if it has no such phase.
fn add_changes(seed: u64) -> Option<Scenario> {
    let mut scenario = draw_base_scenario(seed);
    let is_arbitrary = |phase: &Phase| {
        !phase.faults.is_empty() && phase.required_block_count == 0 && phase.latency_limit.is_none()
    };
    let index = scenario.phases.iter().position(is_arbitrary)?;
    // A later phase spares nodes that may be gone.
    scenario.phases.truncate(index + 1);
    // A client may preload only to a shard that the coordinator knows.
    scenario.client.preload_probability = 0.0;
    let (initial, phase) = (scenario.topology, &mut scenario.phases[index]);
    scenario.topology.shard_count += 2;
    scenario.topology.coordinator_count += 1;
    let mut bytes = Hash::digest(&seed.to_le_bytes())
        .0
        .into_iter()
        .map(u16::from);
    let mut draw_below = |limit: u16| bytes.next().unwrap() % limit;
    let changes: [(NodeSet, _); 7] = [
        (NodeId::Shard(initial.shard_count).into(), FaultKind::Join),
        (
            NodeId::Shard(initial.shard_count + 1).into(),
            FaultKind::Join,
        ),
        (
            NodeId::Coordinator(initial.coordinator_count).into(),
            FaultKind::Join,
        ),
        (
            NodeId::Shard(draw_below(initial.shard_count)).into(),
            FaultKind::Leave,
        ),
        (
            NodeId::Shard(draw_below(initial.shard_count + 2)).into(),
            FaultKind::Leave,
        ),
        (
            NodeId::Coordinator(draw_below(initial.coordinator_count)).into(),
            FaultKind::Leave,
        ),
        (NodeSet::ActiveCoordinator, FaultKind::Leave),
    ];
    for (nodes, kind) in changes {
        let start = phase.duration * draw_below(100).into() / 100;
        let skew = millis([1, 250, 250, 3000][usize::from(draw_below(4))]);
        phase.faults.push(Fault::new(start, skew, nodes, kind));
    }
    Some(scenario)
}

#[test]
fn promises_hold_while_members_change_under_random_faults() {
    let mut coverage = Coverage::default();
    // The last seeds made a shard report a new coordinator as unreachable for ever.
    for scenario in (0..120).chain([219, 850, 1401]).filter_map(add_changes) {
        coverage.merge_counts(assert_run_passes(&scenario));
    }
    assert_counters_occur(
        &coverage,
        &["membership.join", "membership.leave", "run.recovered"],
    );
}
