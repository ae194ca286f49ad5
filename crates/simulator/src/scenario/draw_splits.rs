//! Fault schedules around splits.
//!
//! The handover from the parents to their children takes a few milliseconds, so most faults start at
//! one of its steps.

use std::time::Duration;

use kiroa_protocol::JobClass;
use kiroa_types::{NodeId, PartitionId, Topology};

use super::{Phase, Scenario, draw_faults::draw_arbitrary_phase};
use crate::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Trigger,
    random::{Random, millis},
};

/// No split creates more partitions, because the cost of a run grows with its replicas.
const MAX_PARTITION_COUNT: u16 = 4;

struct SplitDrawer<'a> {
    random: &'a mut Random,
    /// That of the cluster's creation.
    topology: Topology,
    /// The layout that the split creates.
    layout: u16,
    /// The length of the phase.
    length: Duration,
}

/// Appends a phase for each split to some scenarios. They are the last, because the other phases
/// assume the initial partitions.
pub(super) fn draw_splits(scenario: &mut Scenario, random: &mut Random) {
    let topology = scenario.topology;
    for layout in 1.. {
        if topology.partitioning.partition_count() << layout > MAX_PARTITION_COUNT
            || !random.draw_bool(0.25)
        {
            return;
        }
        let length = random.draw_log_uniform(millis(300), millis(2500));
        let mut phase = match random.draw_bool(0.2) {
            true => draw_arbitrary_phase(random, topology, length),
            false => Phase {
                duration: length,
                ..Phase::default()
            },
        };
        let mut drawer = SplitDrawer {
            random,
            topology,
            layout,
            length,
        };
        phase.faults.extend(drawer.draw_faults());
        let client = &scenario.client;
        phase.client_interval = Some(
            client
                .interval
                .max(length / 25 * client.burst_length as u32),
        );
        scenario.phases.push(phase);
    }
}

impl SplitDrawer<'_> {
    fn draw_faults(&mut self) -> Vec<Fault> {
        let nodes = NodeSet::Complement(self.draw_stale_nodes().into());
        let mut faults = vec![Fault::new(
            Duration::ZERO,
            self.draw_duration(),
            nodes,
            FaultKind::Split,
        )];
        for _ in 0..self.random.draw_index(3) {
            let trigger = self.draw_trigger();
            faults.push(self.create_fault(trigger, NodeSet::Replicas, FaultKind::CopyDisk));
        }
        for _ in 0..self.random.choose_item(&[0, 1, 1, 2, 4, 6, 10]) {
            let (trigger, (nodes, kind)) = (self.draw_trigger(), self.draw_interruption());
            faults.push(self.create_fault(trigger, nodes, kind));
        }
        for _ in 0..self.random.choose_item(&[0, 0, 0, 1, 2]) {
            let (trigger, replicas) = (self.draw_trigger(), self.draw_replicas(self.layout, 1));
            let kind = FaultKind::Move {
                stale_nodes: self.draw_stale_nodes(),
            };
            faults.push(self.create_fault(trigger, replicas[0].into(), kind));
        }
        if self.random.draw_bool(0.15) {
            let layout = self.layout - self.random.choose_item(&[0, 1]);
            let absent_count = self.random.draw_index(self.topology.replica_count.into());
            let absent = NodeSet::List(self.draw_replicas(layout, absent_count));
            let trigger = self.draw_trigger();
            faults.push(self.create_fault(
                trigger,
                NodeSet::Complement(absent.into()),
                FaultKind::Recover,
            ));
        }
        faults
    }

    fn draw_trigger(&mut self) -> Trigger {
        self.random.choose_item(&[
            Trigger::Time,
            Trigger::Time,
            Trigger::Verification,
            Trigger::SplitPause,
            Trigger::Seal,
            Trigger::Seal,
            Trigger::LayoutElection,
            Trigger::LayoutAdoption,
        ])
    }

    fn draw_duration(&mut self) -> Duration {
        self.random.draw_log_uniform(millis(5), self.length)
    }

    fn create_fault(&mut self, trigger: Trigger, nodes: NodeSet, kind: FaultKind) -> Fault {
        let start = match trigger {
            Trigger::Time => self.random.draw_delay(self.length / 2),
            _ => Duration::ZERO,
        };
        Fault::new(start, self.draw_duration(), nodes, kind).with_trigger(trigger)
    }

    /// Draws the nodes that get a change late.
    fn draw_stale_nodes(&mut self) -> NodeSet {
        let probability = self.random.choose_item(&[0.0, 0.0, 0.15, 0.4]);
        let nodes = self.topology.list_nodes();
        NodeSet::List(
            nodes
                .filter(|_| self.random.draw_bool(probability))
                .collect(),
        )
    }

    /// Draws up to `count` of the first indexes of `layout`, in every partition or only in one.
    fn draw_replicas(&mut self, layout: u16, count: usize) -> Vec<NodeId> {
        let mut offsets = Vec::from_iter(0..self.topology.replica_count);
        self.random.shuffle_items(&mut offsets);
        let mut indexes = Vec::from_iter(0..self.topology.partitioning.partition_count() << layout);
        if self.random.draw_bool(0.5) {
            indexes = vec![self.random.choose_item(&indexes)];
        }
        let mut nodes = Vec::new();
        for index in indexes {
            let partition = PartitionId { layout, index };
            let first_index = partition.get_replica_indexes().start;
            nodes.extend(
                offsets
                    .iter()
                    .take(count)
                    .map(|it| partition.get_node(first_index + it)),
            );
        }
        nodes
    }

    fn draw_interruption(&mut self) -> (NodeSet, FaultKind) {
        use DiskOutcome::{Intact, Old, PowerLoss, Wiped};
        let layout = self.layout - self.random.choose_item(&[0, 1]);
        let count = self.random.choose_item(&[1, 1, 2, 5]);
        let mut replicas = self.draw_replicas(layout, count);
        let drop_frames = |peers, filter| FaultKind::affect_links(peers, filter, FrameAction::Drop);
        match self.random.draw_index(16) {
            0..4 => {
                let outcome = self
                    .random
                    .choose_item(&[Old, Old, Wiped, PowerLoss, Intact]);
                (NodeSet::List(replicas), FaultKind::Crash(outcome))
            }
            4 => (
                NodeSet::List(replicas),
                self.random
                    .choose_item(&[FaultKind::Stop, FaultKind::Pause]),
            ),
            5 => (NodeSet::List(replicas), FaultKind::isolate_nodes()),
            6 => (
                NodeSet::List(replicas),
                FaultKind::StallJobs(Some(JobClass::Log)),
            ),
            7 => (
                NodeSet::List(replicas),
                drop_frames(NodeSet::All, FrameFilter::CatchUp),
            ),
            8 => {
                replicas.extend([NodeId::Coordinator(0), NodeId::Shard(0)]);
                let side = NodeSet::List(replicas);
                (
                    side.clone(),
                    drop_frames(NodeSet::Complement(side.into()), FrameFilter::All),
                )
            }
            // The coordinators then see different records.
            9 | 10 => {
                let coordinator = NodeId::Coordinator(self.random.choose_item(&[0, 1]));
                (
                    NodeSet::List(replicas),
                    drop_frames(coordinator.into(), FrameFilter::Heartbeats),
                )
            }
            11 => (NodeSet::All, FaultKind::Crash(PowerLoss)),
            12 | 13 => (NodeSet::ActiveCoordinator, FaultKind::Pause),
            _ => (NodeSet::ActiveCoordinator, FaultKind::Crash(Intact)),
        }
    }
}
