//! Random moves, whose old processes stay with the nodes that lack the change.

use kiroa_types::{NodeId, Topology};

use super::{Phase, Scenario};
use crate::{
    Fault, FaultKind, FrameAction, FrameFilter, NodeSet,
    random::{Random, millis},
};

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
        let topology = scenario.topology;
        if topology.replica_count > 2 && topology.coordinator_count > 1 && random.draw_bool(0.5) {
            draw_returning_host(phase, topology, random);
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

/// Moves a replica while its host, which also has a coordinator, is paused. The host returns without
/// the change, and the network then leaves each process of the replica with half of its peers.
fn draw_returning_host(phase: &mut Phase, topology: Topology, random: &mut Random) {
    let partition = random.draw_index(topology.partitioning.partition_count().into()) as u16;
    let first_replica = random.draw_index(topology.replica_count.into()) as u16;
    let name_replica = |offset| NodeId::State {
        partition,
        replica: (first_replica + offset) % topology.replica_count,
    };
    let coordinator = random.draw_index(topology.coordinator_count.into()) as u16;
    let (moved, coordinator) = (name_replica(0), NodeId::Coordinator(coordinator));
    let mut old_side = Vec::from_iter((1..topology.majority() as u16).map(name_replica));
    let stale_peers = old_side.iter().copied().filter(|_| random.draw_bool(0.5));
    let stale_nodes = NodeSet::List(stale_peers.chain([coordinator]).collect());
    old_side.push(coordinator);
    // Both sides reach the other partitions.
    let is_on_new_side = |node: &NodeId| match *node {
        NodeId::State {
            partition: other, ..
        } if other != partition => false,
        _ => !old_side.contains(node),
    };
    let new_side = NodeSet::List(topology.list_nodes().filter(is_on_new_side).collect());
    let others = topology
        .list_nodes()
        .filter(|node| !old_side.contains(node));
    let old_side = NodeSet::Complement(NodeSet::List(others.collect()).into());
    let start = random.draw_delay(phase.duration);
    let absence = random.draw_log_uniform(millis(300), millis(1500));
    let division = FaultKind::affect_links(old_side, FrameFilter::All, FrameAction::Drop);
    phase.duration = phase.duration.max(start + absence + millis(1000));
    phase.faults.extend([
        Fault::new(
            start,
            absence,
            NodeSet::List(vec![moved, coordinator]),
            FaultKind::Pause,
        ),
        Fault::new(
            start,
            Fault::WHOLE_PHASE,
            moved,
            FaultKind::Move { stale_nodes },
        ),
        Fault::new(start + absence, Fault::WHOLE_PHASE, new_side, division),
    ]);
}
