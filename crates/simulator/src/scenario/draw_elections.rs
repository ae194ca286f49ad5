//! Fault schedules with many short epochs.
//!
//! The rules of replication matter only if logs diverge over consecutive elections, which
//! independent faults almost never cause. These schedules cause it in every round.

use std::time::Duration;

use kiroa_protocol::{JobClass, Stage};
use kiroa_types::{NodeId, Topology};

use crate::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NetworkNoise, NodeSet, Phase, Trigger,
    random::{Random, millis},
};

struct RoundDrawer<'a> {
    random: &'a mut Random,
    topology: Topology,
    /// The start of the current round.
    start: Duration,
    faults: Vec<Fault>,
}

pub(super) fn draw_election_phase(random: &mut Random, topology: Topology) -> Phase {
    let mut drawer = RoundDrawer {
        random,
        topology,
        start: Duration::ZERO,
        faults: Vec::new(),
    };
    for _ in 0..drawer.random.draw_between(3, 10) {
        if topology.coordinator_count > 1 && drawer.random.draw_bool(0.15) {
            drawer.add_split_brain();
        } else if drawer.random.draw_bool(0.15) {
            drawer.add_crash_loop();
        } else if topology.replica_count > 2 && drawer.random.draw_bool(0.2) {
            drawer.add_degraded_restart();
        } else {
            drawer.add_short_epoch();
        }
    }
    let reordering = drawer.random.choose_item(&[0.0, 0.0, 0.05, 0.3]);
    Phase {
        duration: drawer.start,
        required_block_count: 0,
        noise: NetworkNoise {
            reordering,
            ..NetworkNoise::default()
        },
        faults: drawer.faults,
        ..Phase::default()
    }
}

/// A minority of each partition stays down. In each round, the leader stops, and one further replica
/// of each partition stops cleanly at its own stage of the election. Blocks must then commit.
pub(super) fn draw_degraded_phase(random: &mut Random, topology: Topology) -> Phase {
    let mut drawer = RoundDrawer {
        random,
        topology,
        start: Duration::ZERO,
        faults: Vec::new(),
    };
    let indexes = drawer.shuffle_replicas();
    let (majority, minority) = indexes.split_at(topology.majority());
    let minority = NodeSet::List(drawer.list_replicas(minority));
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    drawer.add_fault(Duration::ZERO, Fault::WHOLE_PHASE, minority, crash);
    for _ in 0..drawer.random.draw_between(1, 2) {
        // The leader notices the first failure, and the replicas of the previous round return.
        drawer.start += millis(if drawer.start.is_zero() { 1500 } else { 7000 });
        let downtime = drawer.random.draw_log_uniform(millis(1), millis(3000));
        let leader = NodeSet::ActiveCoordinator;
        drawer.add_fault(Duration::ZERO, downtime, leader, FaultKind::Stop);
        // The election begins when the lease expires, or when the leader returns.
        let election_start = drawer.random.choose_item(&[downtime, millis(300)]);
        let stop_start = election_start.min(millis(600)).saturating_sub(millis(10));
        for node in drawer.list_replicas(&majority[..1]) {
            let offset = stop_start + drawer.random.draw_log_uniform(millis(1), millis(400));
            let downtime = drawer.random.draw_log_uniform(millis(1), millis(2500));
            drawer.add_fault(offset, downtime, node, FaultKind::Stop);
        }
    }
    Phase {
        duration: drawer.start + millis(1100),
        required_block_count: 2,
        faults: drawer.faults,
        ..Phase::default()
    }
}

impl RoundDrawer<'_> {
    fn add_fault(
        &mut self,
        offset: Duration,
        duration: Duration,
        nodes: impl Into<NodeSet>,
        kind: FaultKind,
    ) {
        self.faults
            .push(Fault::new(self.start + offset, duration, nodes, kind));
    }

    /// Returns the replica indexes in a random order.
    fn shuffle_replicas(&mut self) -> Vec<u16> {
        let mut indexes: Vec<_> = (0..self.topology.replica_count).collect();
        self.random.shuffle_items(&mut indexes);
        indexes
    }

    /// Lists the replicas with `indexes` in every partition.
    fn list_replicas(&self, indexes: &[u16]) -> Vec<NodeId> {
        let is_selected = |node: &NodeId| matches!(node, NodeId::State { replica, .. } if indexes.contains(replica));
        self.topology
            .list_state_nodes()
            .filter(is_selected)
            .collect()
    }

    /// A bare majority elects a coordinator, only some of it logs the last blocks, and the
    /// coordinator fails.
    fn add_short_epoch(&mut self) {
        let length = self.random.draw_log_uniform(millis(20), millis(400));
        let indexes = self.shuffle_replicas();
        let (majority, minority) = indexes.split_at(self.topology.majority());
        if self.random.draw_bool(0.85) {
            self.add_fault(
                Duration::ZERO,
                length,
                NodeSet::List(self.list_replicas(minority)),
                FaultKind::isolate_nodes(),
            );
        }
        if self.random.draw_bool(0.7) {
            let offset = self.random.draw_delay(length) * u32::from(self.random.draw_bool(0.6));
            let kinds = [
                FaultKind::affect_links(
                    NodeSet::Shards,
                    FrameFilter::Kind("output"),
                    FrameAction::Drop,
                ),
                FaultKind::StallJobs(Some(JobClass::Log)),
                FaultKind::StallJobs(Some(JobClass::Critical)),
            ];
            let kind = self.random.choose_item(&kinds);
            self.add_fault(
                offset,
                length - offset,
                NodeSet::List(self.list_replicas(&majority[..1])),
                kind,
            );
        }
        if self.random.draw_bool(0.3) {
            self.add_shard_lag(length);
        }
        if self.random.draw_bool(0.3) {
            let outcome = self.random.choose_item(&[
                DiskOutcome::Old,
                DiskOutcome::Old,
                DiskOutcome::Wiped,
                DiskOutcome::PowerLoss,
            ]);
            let index = self.random.choose_item(majority);
            self.add_disk_loss(length, index, outcome);
        }
        if self.random.draw_bool(0.15) {
            // The power fails while the next epoch's promises are being written.
            let offset = length + self.random.draw_delay(millis(20));
            self.add_fault(
                length,
                offset - length,
                NodeSet::Replicas,
                FaultKind::StallJobs(Some(JobClass::Log)),
            );
            self.add_fault(
                offset,
                millis(1),
                NodeSet::Replicas,
                FaultKind::Crash(DiskOutcome::PowerLoss),
            );
        }
        let downtime = self.random.draw_delay(millis(10));
        self.add_fault(
            length,
            downtime,
            NodeSet::Coordinators,
            FaultKind::Crash(DiskOutcome::Intact),
        );
        self.start += length;
    }

    /// A replica of a bare majority stops cleanly. It returns, possibly without its disk, and helps
    /// the other side commit. Then the copy from its stop is restored on the first side.
    fn add_degraded_restart(&mut self) {
        let indexes = self.shuffle_replicas();
        let (majority, minority) = indexes.split_at(self.topology.majority());
        let [stopping, holders, minority] = [&majority[..1], &majority[1..], minority]
            .map(|indexes| NodeSet::List(self.list_replicas(indexes)));
        let [degraded, downtime, exchanged, restored] =
            [(300, 1300), (20, 300), (50, 800), (50, 800)]
                .map(|(min, max)| self.random.draw_log_uniform(millis(min), millis(max)));
        self.add_fault(
            Duration::ZERO,
            degraded + downtime,
            minority.clone(),
            FaultKind::isolate_nodes(),
        );
        self.add_fault(degraded, downtime, stopping.clone(), FaultKind::Stop);
        if self.random.draw_bool(0.5) {
            self.add_fault(
                degraded,
                downtime,
                NodeSet::ActiveCoordinator,
                FaultKind::Stop,
            );
        }
        self.start += degraded + downtime;
        if self.random.draw_bool(0.3) {
            self.add_fault(
                Duration::ZERO,
                millis(1),
                stopping.clone(),
                FaultKind::Crash(DiskOutcome::Wiped),
            );
        }
        let offset = self.random.choose_item(&[Duration::ZERO, millis(30)]);
        self.add_fault(offset, exchanged, holders, FaultKind::isolate_nodes());
        self.start += offset + exchanged;
        self.add_fault(
            Duration::ZERO,
            millis(1),
            stopping,
            FaultKind::Crash(DiskOutcome::Old),
        );
        self.add_fault(
            Duration::ZERO,
            millis(1),
            NodeSet::Coordinators,
            FaultKind::Stop,
        );
        self.add_fault(
            Duration::ZERO,
            restored,
            minority,
            FaultKind::isolate_nodes(),
        );
        self.start += restored;
    }

    /// Each epoch ends during its first attempt, so consecutive epochs use the same sequence.
    fn add_crash_loop(&mut self) {
        let length = self.random.draw_log_uniform(millis(50), millis(400));
        if self.random.draw_bool(0.5) {
            self.add_fault(
                Duration::ZERO,
                length,
                NodeSet::Shards,
                FaultKind::StallJobs(Some(JobClass::Critical)),
            );
        }
        for _ in 0..self.random.draw_between(2, 5) {
            let stage = self.random.choose_item(&[
                Stage::Assigned,
                Stage::Assigned,
                Stage::Planned,
                Stage::Prefetched,
            ]);
            let fault = Fault::new(
                self.start,
                millis(1),
                NodeSet::Coordinators,
                FaultKind::Crash(DiskOutcome::Intact),
            );
            self.faults.push(fault.with_trigger(Trigger::Stage(stage)));
        }
        self.start += length;
    }

    /// Carries the shards' jobs or live attempts into the next epoch, which reuses attempt sequences.
    fn add_shard_lag(&mut self, length: Duration) {
        let offset = self.random.draw_delay(length.min(millis(40)));
        let duration = length - offset + self.random.draw_delay(millis(100));
        let kinds = [
            FaultKind::StallJobs(Some(JobClass::Critical)),
            FaultKind::affect_links(NodeSet::Coordinators, FrameFilter::All, FrameAction::Drop),
        ];
        let kind = self.random.choose_item(&kinds);
        self.add_fault(offset, duration, NodeSet::Shards, kind);
    }

    /// Crashes replica `index` at `offset`. An old disk is its copy from the start of the round.
    fn add_disk_loss(&mut self, offset: Duration, index: u16, outcome: DiskOutcome) {
        let nodes = NodeSet::List(self.list_replicas(&[index]));
        self.add_fault(
            Duration::ZERO,
            Duration::ZERO,
            nodes.clone(),
            FaultKind::CopyDisk,
        );
        self.add_fault(offset, millis(1), nodes, FaultKind::Crash(outcome));
    }

    /// The leader keeps a minority while a standby takes over. A replica then forgets its promise
    /// and changes to the deposed leader's side.
    fn add_split_brain(&mut self) {
        let (warm_up, takeover, overlap) = (
            millis(500),
            millis(700),
            self.random.draw_log_uniform(millis(200), millis(800)),
        );
        let indexes = self.shuffle_replicas();
        let minority_count = indexes.len() - self.topology.majority();
        let leader = NodeId::Coordinator(
            self.random
                .draw_index(self.topology.coordinator_count.into()) as u16,
        );
        let standbys = self
            .topology
            .list_nodes()
            .filter(|&node| matches!(node, NodeId::Coordinator(_)) && node != leader);
        self.add_fault(
            Duration::ZERO,
            warm_up,
            NodeSet::List(standbys.collect()),
            FaultKind::isolate_nodes(),
        );
        self.start += warm_up;
        for (offset, duration, replica_count) in [
            (Duration::ZERO, takeover, minority_count),
            (takeover, overlap, minority_count + 1),
        ] {
            let side = NodeSet::List(
                [
                    self.list_replicas(&indexes[..replica_count]),
                    vec![leader, NodeId::Shard(0)],
                ]
                .concat(),
            );
            let kind = FaultKind::affect_links(
                NodeSet::Complement(side.clone().into()),
                FrameFilter::All,
                FrameAction::Drop,
            );
            self.add_fault(offset, duration, side, kind);
        }
        let outcome = self
            .random
            .choose_item(&[DiskOutcome::Old, DiskOutcome::Wiped]);
        self.add_disk_loss(takeover, indexes[minority_count], outcome);
        self.start += takeover + overlap;
    }
}
