//! Random moves, whose old processes stay with the nodes that lack the change.

use kiroa_types::NodeId;

use super::Scenario;
use crate::{Fault, FaultKind, FrameAction, FrameFilter, NodeSet, random::Random};

/// Adds moves to some phases that have faults and require no progress.
pub(super) fn draw_moves(scenario: &mut Scenario, random: &mut Random) {
    if scenario.may_exceed_tolerance || !random.draw_bool(0.15) {
        return;
    }
    let nodes = Vec::from_iter(scenario.topology.list_nodes());
    for phase in &mut scenario.phases {
        if phase.faults.is_empty()
            || phase.required_block_count > 0
            || phase.latency_limit.is_some()
        {
            continue;
        }
        for _ in 0..random.choose_item(&[1, 1, 2, 3]) {
            let (moved, start) = (
                random.choose_item(&nodes),
                random.draw_delay(phase.duration / 2),
            );
            let probability = random.choose_item(&[0.2, 0.5, 0.5, 1.0]);
            let (stale, current): (Vec<NodeId>, Vec<NodeId>) =
                (nodes.iter()).partition(|&&node| node != moved && random.draw_bool(probability));
            let duration = random.choose_item(&[phase.duration / 4, Fault::WHOLE_PHASE]);
            let stale_nodes = NodeSet::List(stale);
            (phase.faults).push(Fault::new(
                start,
                duration,
                moved,
                FaultKind::Move { stale_nodes },
            ));
            if random.draw_bool(0.5) {
                // The network divides the new process from the old one, each with a part of the nodes.
                let is_with_new = |&node: &NodeId| node == moved || random.draw_bool(0.8);
                let side = NodeSet::List(current.into_iter().filter(is_with_new).collect());
                let others = NodeSet::Complement(side.clone().into());
                phase.faults.push(Fault::new(
                    start + random.draw_delay(phase.duration / 2),
                    random.draw_delay(phase.duration),
                    side,
                    FaultKind::affect_links(others, FrameFilter::All, FrameAction::Drop),
                ));
            }
        }
    }
}
