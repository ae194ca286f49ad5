//! Fault schedules around membership changes and recoveries.
//!
//! A change takes a few milliseconds, so independent faults almost never interrupt one. Each round of
//! these schedules begins one, and starts its faults at the steps of that change.

use std::time::Duration;

use kiroa_protocol::JobClass;
use kiroa_types::{NodeId, Topology};

use super::{Phase, Scenario, draw_faults::draw_arbitrary_phase};
use crate::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Trigger,
    random::{Random, millis},
};

/// No round adds replicas once a partition has used this many indexes.
const MAX_INDEX_COUNT: u16 = 8;

struct ChangeDrawer<'a> {
    random: &'a mut Random,
    /// Its `replica_count` is the number of indexes that have been used.
    topology: Topology,
    /// The indexes of the target, unless the operator has had to omit a change.
    target: Vec<u16>,
    /// The indexes of the target before and after the current round's change.
    affected_replicas: Vec<u16>,
    /// The start of the current round.
    start: Duration,
    /// The length of the current round.
    length: Duration,
    faults: Vec<Fault>,
}

/// Appends a phase of changes to some scenarios. It is the last, because the other phases assume the
/// initial replicas.
pub(super) fn draw_changes(scenario: &mut Scenario, random: &mut Random) {
    if scenario.topology.partitioning.partition_count() > 4 || !random.draw_bool(0.4) {
        return;
    }
    let recovery_probability = random.choose_item(&[0.0, 0.0, 0.2, 0.6]);
    let mut drawer = ChangeDrawer {
        random,
        topology: scenario.topology,
        target: Vec::from_iter(0..scenario.topology.replica_count),
        affected_replicas: Vec::new(),
        start: Duration::ZERO,
        length: Duration::ZERO,
        faults: Vec::new(),
    };
    for _ in 0..drawer.random.draw_between(1, 5) {
        drawer.add_round(recovery_probability);
    }
    let ChangeDrawer {
        topology,
        start: duration,
        faults,
        ..
    } = drawer;
    let mut phase = match random.draw_bool(0.3) {
        true => draw_arbitrary_phase(random, topology, duration),
        false => Phase {
            duration,
            ..Phase::default()
        },
    };
    phase.faults.extend(faults);
    phase.client_interval = Some(
        scenario
            .client
            .interval
            .max(duration / 25 * scenario.client.burst_length as u32),
    );
    scenario.phases.push(phase);
}

impl ChangeDrawer<'_> {
    fn add_fault(&mut self, offset: Duration, duration: Duration, nodes: NodeSet, kind: FaultKind) {
        self.faults
            .push(Fault::new(self.start + offset, duration, nodes, kind));
    }

    /// A short round leaves its change unfinished, so that the next one interrupts it.
    fn add_round(&mut self, recovery_probability: f64) {
        self.length = self.random.draw_log_uniform(millis(60), millis(1500));
        self.affected_replicas.clone_from(&self.target);
        if self.random.draw_bool(0.6) {
            self.add_fault(
                Duration::ZERO,
                Duration::ZERO,
                NodeSet::Replicas,
                FaultKind::CopyDisk,
            );
        }
        let mut triggers = vec![
            Trigger::Time,
            Trigger::Time,
            Trigger::JointRecord,
            Trigger::FinalRecord,
            Trigger::Verification,
        ];
        let has_free_index = self.topology.replica_count < MAX_INDEX_COUNT;
        match self.random.draw_index(20) {
            _ if self.random.draw_bool(recovery_probability) => {
                triggers.push(Trigger::Installation);
                self.add_recovery();
            }
            0..9 if has_free_index => self.add_resize(),
            9..14 if has_free_index => self.add_move(),
            14 if has_free_index => {
                self.allocate_replica();
                self.add_fault(
                    Duration::ZERO,
                    Duration::ZERO,
                    NodeSet::All,
                    FaultKind::AddSpares,
                );
            }
            _ => self.add_demotion(),
        }
        for _ in 0..self.random.choose_item(&[0, 1, 2, 4, 6, 10]) {
            let trigger = self.random.choose_item(&triggers);
            let fault = self.draw_interruption(trigger);
            self.faults.push(fault);
        }
        self.start += self.length;
    }

    fn allocate_replica(&mut self) -> u16 {
        self.affected_replicas.push(self.topology.replica_count);
        self.topology.replica_count += 1;
        self.topology.replica_count - 1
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

    fn draw_duration(&mut self) -> Duration {
        self.random.draw_log_uniform(millis(20), 2 * self.length)
    }

    /// Draws up to `count` of the affected indexes, in every partition or only in the first.
    fn draw_replicas(&mut self, count: usize) -> Vec<NodeId> {
        self.random.shuffle_items(&mut self.affected_replicas);
        let partition_count = self.topology.partitioning.partition_count();
        let partitions = 0..self
            .random
            .choose_item(&[1, partition_count, partition_count]);
        let indexes = self.affected_replicas.iter().take(count);
        partitions
            .flat_map(|partition| {
                indexes
                    .clone()
                    .map(move |&replica| NodeId::State { partition, replica })
            })
            .collect()
    }

    fn add_resize(&mut self) {
        let count = self.random.choose_item(&[1, 1, 2, 3, 3, 3, 4, 5, 5]);
        self.target.truncate(count.into());
        while self.target.len() < count.into() {
            let replica = self.allocate_replica();
            self.target.push(replica);
        }
        let (duration, nodes) = (
            self.draw_duration(),
            NodeSet::Complement(self.draw_stale_nodes().into()),
        );
        self.add_fault(
            Duration::ZERO,
            duration,
            nodes,
            FaultKind::SetReplicaCount(count),
        );
    }

    fn add_move(&mut self) {
        let replica = self
            .target
            .remove(self.random.draw_index(self.target.len()));
        let successor = self.allocate_replica();
        self.target.push(successor);
        let (duration, stale_nodes) = (self.draw_duration(), self.draw_stale_nodes());
        let kind = FaultKind::Move { stale_nodes };
        for partition in 0..self.topology.partitioning.partition_count() {
            self.add_fault(
                Duration::ZERO,
                duration,
                NodeId::State { partition, replica }.into(),
                kind.clone(),
            );
        }
    }

    /// Silences replicas for about as long as a demotion needs. They return during this round or later.
    fn add_demotion(&mut self) {
        let count = self.random.choose_item(&[1, 1, 1, 2]);
        let nodes = NodeSet::List(self.draw_replicas(count));
        let kind = self.random.choose_item(&[
            FaultKind::Pause,
            FaultKind::isolate_nodes(),
            FaultKind::Crash(DiskOutcome::PowerLoss),
            FaultKind::StallJobs(Some(JobClass::Log)),
        ]);
        let (silence, excess) = (millis(1900), self.draw_duration());
        self.add_fault(Duration::ZERO, silence + millis(100) + excess, nodes, kind);
        self.start += silence;
        self.length += millis(200);
    }

    /// Recovers with all replicas, or without some that are down or still run the old history.
    fn add_recovery(&mut self) {
        let absent_count = self.random.draw_index(self.target.len());
        let mut absent = self.draw_replicas(absent_count);
        if self.random.draw_bool(0.3) {
            absent.extend([NodeId::Coordinator(0), NodeId::Shard(0)]);
        }
        let (absent, duration) = (NodeSet::List(absent), self.draw_duration());
        if self.random.draw_bool(0.5) {
            self.add_fault(
                Duration::ZERO,
                duration,
                absent.clone(),
                FaultKind::Crash(DiskOutcome::PowerLoss),
            );
        }
        let offset = self.random.draw_delay(self.length / 4);
        self.add_fault(
            offset,
            duration,
            NodeSet::Complement(absent.into()),
            FaultKind::Recover,
        );
    }

    fn draw_interruption(&mut self, trigger: Trigger) -> Fault {
        use DiskOutcome::{Intact, Old, PowerLoss, Wiped};
        let count = self.random.choose_item(&[1, 1, 2, 3]);
        let (mut replicas, duration) = (self.draw_replicas(count), self.draw_duration());
        let drop_frames = |peers, filter| FaultKind::affect_links(peers, filter, FrameAction::Drop);
        let (nodes, kind) = match self.random.draw_index(14) {
            0..4 => (
                NodeSet::List(replicas),
                FaultKind::Crash(self.random.choose_item(&[Old, Old, Old, Wiped, PowerLoss])),
            ),
            4 => (
                NodeSet::List(replicas),
                self.random
                    .choose_item(&[FaultKind::Stop, FaultKind::CopyDisk]),
            ),
            5 | 6 => (NodeSet::List(replicas), FaultKind::isolate_nodes()),
            7 => (
                NodeSet::List(replicas),
                FaultKind::StallJobs(Some(JobClass::Log)),
            ),
            8 => {
                let filter = self
                    .random
                    .choose_item(&[FrameFilter::Kind("output"), FrameFilter::CatchUp]);
                (NodeSet::List(replicas), drop_frames(NodeSet::All, filter))
            }
            9 => {
                replicas.extend([NodeId::Coordinator(0), NodeId::Shard(0)]);
                let side = NodeSet::List(replicas);
                (
                    side.clone(),
                    drop_frames(NodeSet::Complement(side.into()), FrameFilter::All),
                )
            }
            10 => (NodeSet::All, FaultKind::Crash(PowerLoss)),
            11 => (NodeSet::ActiveCoordinator, FaultKind::Pause),
            _ => (NodeSet::ActiveCoordinator, FaultKind::Crash(Intact)),
        };
        let offset = match trigger {
            Trigger::Time => self.random.draw_delay(self.length),
            _ => Duration::ZERO,
        };
        let duration = match kind {
            FaultKind::Crash(_) => duration / self.random.choose_item(&[1, 20]),
            _ => duration,
        };
        Fault::new(self.start + offset, duration, nodes, kind).with_trigger(trigger)
    }
}
