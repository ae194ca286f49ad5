//! Derivation of lasting partial failures, under which the cluster must keep its cadence.

use std::time::Duration;

use kiroa_protocol::JobClass;
use kiroa_types::{NodeId, Topology};

use crate::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, LatencyLimit, NodeSet, Phase,
    random::{Random, millis},
};

/// All faults start within this time.
const MAX_ONSET: Duration = millis(100);
/// Commits must resume within this time after the onset of any number of faults.
const RECOVERY_TIMEOUT: Duration = millis(1000);
/// The bound on the latency of each block from then on.
const CADENCE: Duration = millis(300);

/// Draws a coordinator, a shard and a majority of every partition.
pub(super) fn draw_spared_nodes(random: &mut Random, topology: Topology) -> Vec<NodeId> {
    let nodes: Vec<_> = topology.list_nodes().collect();
    let (coordinators, rest) = nodes.split_at(topology.coordinator_count.into());
    let (shards, replicas) = rest.split_at(topology.shard_count.into());
    let partitions = replicas.chunks(topology.replica_count.into());
    let groups = [(coordinators, 1), (shards, 1)]
        .into_iter()
        .chain(partitions.map(|group| (group, topology.majority())));
    let mut spared = Vec::new();
    for (group, spared_count) in groups {
        let mut group = group.to_vec();
        random.shuffle_items(&mut group);
        spared.extend(&group[..spared_count]);
    }
    spared
}

/// Draws a rate at which the simulator's small blocks take from milliseconds to seconds.
pub(super) fn draw_rate(random: &mut Random) -> u64 {
    random.choose_item(&[100_000, 500_000, 2_000_000, 10_000_000])
}

pub(super) fn draw_slow_action(random: &mut Random) -> FrameAction {
    match random.draw_index(3) {
        0 => FrameAction::LimitRate(draw_rate(random)),
        _ => FrameAction::Delay(random.choose_item(&[25, 100, 500].map(millis))),
    }
}

fn draw_link_fault(random: &mut Random, peers: NodeSet) -> FaultKind {
    let (is_inbound, is_outbound) =
        random.choose_item(&[(true, true), (true, false), (false, true)]);
    FaultKind::Link {
        peers,
        is_inbound,
        is_outbound,
        filter: FrameFilter::All,
        action: match random.draw_bool(0.5) {
            true => FrameAction::Drop,
            false => draw_slow_action(random),
        },
    }
}

pub(super) fn draw_slow_node(random: &mut Random) -> FaultKind {
    match random.draw_index(3) {
        0 => FaultKind::LimitRate(draw_rate(random)),
        1 => FaultKind::Starve(random.choose_item(&[4, 16, 64])),
        _ => FaultKind::affect_links(NodeSet::All, FrameFilter::All, draw_slow_action(random)),
    }
}

fn draw_node_fault(random: &mut Random, node: NodeId) -> FaultKind {
    match (random.draw_index(8), node) {
        (0, _) => FaultKind::Pause,
        (1, _) => {
            FaultKind::Crash(random.choose_item(&[DiskOutcome::Intact, DiskOutcome::PowerLoss]))
        }
        (2, _) => draw_link_fault(random, NodeSet::All),
        (3, NodeId::Shard(_)) => FaultKind::CutClient,
        (3, NodeId::State { .. }) => FaultKind::StallJobs(Some(JobClass::Log)),
        _ => draw_slow_node(random),
    }
}

/// Draws faults of nodes and links that leave the spared nodes healthy and well connected.
pub(super) fn draw_lasting_phase(random: &mut Random, topology: Topology) -> Phase {
    let spared = draw_spared_nodes(random, topology);
    let (node_probability, link_probability) = random.choose_item(&[
        (0.0, 0.05),
        (0.0, 0.2),
        (0.0, 0.6),
        (0.2, 0.0),
        (0.6, 0.0),
        (0.2, 0.2),
    ]);
    let mut faults = Vec::new();
    for node in topology.list_nodes().filter(|node| !spared.contains(node)) {
        let mut kinds = Vec::new();
        if random.draw_bool(node_probability) {
            kinds.push(draw_node_fault(random, node));
        }
        for peer in (topology.list_nodes()).filter(|&peer| peer < node || spared.contains(&peer)) {
            if random.draw_bool(link_probability) {
                kinds.push(draw_link_fault(random, peer.into()));
            }
        }
        for kind in kinds {
            let start = random.draw_delay(MAX_ONSET);
            faults.push(Fault::new(start, Fault::WHOLE_PHASE, node, kind));
        }
    }
    // Every earlier block has committed 1 s after the last onset, and no later one misses its slot.
    Phase {
        duration: millis(2500),
        latency_limit: Some(LatencyLimit {
            start: MAX_ONSET + RECOVERY_TIMEOUT - CADENCE,
            max_latency: CADENCE,
            is_between_commits: false,
        }),
        faults,
        ..Phase::default()
    }
}
