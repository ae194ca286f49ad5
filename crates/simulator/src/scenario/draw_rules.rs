//! Derivation of a change to ledger rules 2 from a seed.

use kiroa_types::NodeId;

use super::{Phase, Scenario, draw_faults::draw_arbitrary_phase};
use crate::{
    DiskOutcome, Fault, FaultKind, NodeSet,
    random::{Random, millis},
};

impl Scenario {
    /// Appends to some scenarios a rolling restart for rules 2 under faults, and a phase that passes
    /// their height. The earlier phases run exactly as without them.
    pub(super) fn draw_rules_change(&mut self, random: &mut Random) {
        if !random.draw_bool(0.12) {
            return;
        }
        let action_count = random.draw_between(8, 30) as u32;
        let duration = (self.client.interval * action_count).min(millis(4000));
        let mut phase = draw_arbitrary_phase(random, self.topology, duration);
        // With few blocks, the height arrives during the restarts.
        let block_count = random.choose_item(&[0, 3, 10, 20, 30]);
        let schedule = FaultKind::ScheduleRules { block_count };
        (phase.faults).insert(0, Fault::new(millis(0), millis(0), NodeSet::All, schedule));
        // The operator may forget nodes. Shards mostly come first, to stay mixed for long.
        let restart_probability = random.choose_item(&[0.5, 0.5, 1.0]);
        for node in self.topology.list_nodes() {
            let is_early = matches!(node, NodeId::Shard(_)) && random.draw_bool(0.5);
            let start = random.draw_delay(duration / if is_early { 8 } else { 1 });
            let kind =
                random.choose_item(&[FaultKind::Stop, FaultKind::Crash(DiskOutcome::Intact)]);
            let downtime = random.draw_log_uniform(millis(5), millis(200));
            if random.draw_bool(restart_probability) {
                phase.faults.push(Fault::new(start, downtime, node, kind));
            }
        }
        let last_phase = Phase {
            // `block_count` starts above the client's unacknowledged blocks. The forgotten nodes
            // restart at the height, which must not add to the faults of a later phase.
            required_block_count: self.client.window + block_count + 5,
            ..Phase::default()
        };
        self.phases.extend([phase, last_phase]);
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{Partitioning, Topology};

    use super::*;
    use crate::trace_scenario;

    #[test]
    fn forgotten_nodes_restart_before_a_later_phase_despite_a_backlog() {
        let topology = Topology {
            coordinator_count: 1,
            shard_count: 1,
            partitioning: Partitioning::new(1).unwrap(),
            replica_count: 1,
        };
        let mut scenario = Scenario::new(0, topology);
        (scenario.client.interval, scenario.client.window) = (millis(1), 40);
        (
            scenario.options.coordinator.pipeline_depth,
            scenario.latency,
        ) = (1, millis(5));
        let random = &mut Random::new(0, 0);
        while scenario.phases.len() == 1 {
            scenario.draw_rules_change(random);
        }
        // The first fault is the schedule, so the operator forgets every node.
        scenario.phases[1].faults.truncate(1);
        scenario.phases.push(Phase::default());
        let mut trace = Vec::new();
        assert_eq!(trace_scenario(&scenario, &mut trace).violation, None);
        let trace = String::from_utf8(trace).unwrap();
        let (earlier_phases, last_phase) = trace.rsplit_once("a phase starts").unwrap();
        let has_restart = |trace: &str| trace.contains("stops: cluster.toml has other rules");
        assert_eq!([earlier_phases, last_phase].map(has_restart), [true, false]);
    }
}
