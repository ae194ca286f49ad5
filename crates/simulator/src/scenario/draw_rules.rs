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
            required_block_count: block_count + 5,
            ..Phase::default()
        };
        self.phases.extend([phase, last_phase]);
    }
}
