//! The operator's changes of the replicas in `cluster.toml`, and the tolerance that they leave.

use std::time::Duration;

use kiroa_protocol::{Timestamp, api::ClusterStatus};
use kiroa_types::{NodeId, PartitionId, PartitionTarget, Partitioning, Topology, VoterSet};

use super::{Event, World, membership::Revision};
use crate::{
    FaultKind, NodeSet, Scenario, checker::get_partition, random::millis, report::CheckResult,
};

/// Lists the partitioning of each layout that `scenario` can reach.
pub(super) fn list_layouts(scenario: &Scenario) -> Vec<Partitioning> {
    let faults = scenario.phases.iter().flat_map(|phase| &phase.faults);
    let split_count = faults.filter(|it| it.kind == FaultKind::Split).count();
    let first_count = usize::from(scenario.topology.partitioning.partition_count());
    Vec::from_iter((0..=split_count).map_while(|layout| Partitioning::new(first_count << layout)))
}

/// Lists every name that `scenario` can use, in ascending order.
pub(super) fn list_names(scenario: &Scenario) -> Vec<NodeId> {
    let stateless = Topology {
        replica_count: 0,
        ..scenario.topology
    };
    let mut names = Vec::from_iter(stateless.list_nodes());
    let index_count = count_replica_indexes(scenario).into();
    for (layout, partitioning) in (0..).zip(list_layouts(scenario)) {
        for index in 0..partitioning.partition_count() {
            let partition = PartitionId { layout, index };
            let replicas = partition.get_replica_indexes().take(index_count);
            names.extend(replicas.map(|replica| partition.get_node(replica)));
        }
    }
    names.sort_unstable();
    names
}

/// Returns a bound on the replica indexes that a partition uses in `scenario`.
fn count_replica_indexes(scenario: &Scenario) -> u16 {
    let kinds = || {
        scenario
            .phases
            .iter()
            .flat_map(|phase| &phase.faults)
            .map(|fault| &fault.kind)
    };
    let counts = kinds().filter_map(|kind| match *kind {
        FaultKind::SetReplicaCount(count) => Some(count),
        _ => None,
    });
    let min_count = counts.fold(scenario.topology.replica_count, u16::min);
    let added_counts = kinds().map(|kind| match *kind {
        FaultKind::SetReplicaCount(count) => count - min_count,
        FaultKind::Move { .. } | FaultKind::AddSpares => 1,
        _ => 0,
    });
    scenario.topology.replica_count + added_counts.sum::<u16>()
}

impl Revision {
    fn allocate_replica(&mut self, partition: usize) -> u16 {
        self.next_replicas[partition] += 1;
        self.next_replicas[partition] - 1
    }

    /// Returns the partition with `index` in the layout of the targets.
    pub(super) fn get_partition_id(&self, index: u16) -> PartitionId {
        PartitionId {
            layout: self.layout,
            index,
        }
    }

    pub(super) fn get_target_tolerance(&self) -> u16 {
        self.members.targets[0].set.tolerance
    }

    /// Returns whether `kiroa cluster wait` still has to write a revision.
    pub(super) fn is_change_pending(&self) -> bool {
        self.members.min_tolerance < self.get_target_tolerance()
            || !self.members.parents.is_empty()
            || self.members.targets.iter().any(|it| !it.leaving.is_empty())
    }
}

impl World<'_> {
    /// Iterates over the replicas of `partition` that run, or that a revision on its way lets start.
    fn iter_present_replicas(&self, partition: PartitionId) -> impl Iterator<Item = usize> {
        (0..self.name_count).filter(move |&index| {
            self.nodes[index].id.get_partition_id() == Some(partition) && self.is_present(index)
        })
    }

    fn count_faulty_replicas(&self, partition: PartitionId, next_faulty: Option<NodeId>) -> usize {
        let nodes = self
            .iter_present_replicas(partition)
            .map(|index| self.nodes[index].id);
        nodes
            .filter(|&node| {
                Some(node) == next_faulty || self.checker.replicas[&node].may_be_faulty()
            })
            .count()
    }

    /// Returns the lowest `min_tolerance` that a replica of `partition` has or will still load.
    fn get_fault_limit(&self, partition: PartitionId) -> usize {
        let revisions = self.iter_present_replicas(partition).flat_map(|index| {
            let node = &self.nodes[index];
            let revisions = self.revisions[node.get_effective_revision()..].iter();
            revisions.filter(|it| node.process.is_some() || it.members.contains(node.id))
        });
        revisions
            .map(|it| it.members.min_tolerance.into())
            .min()
            .unwrap_or(0)
    }

    /// Returns whether the node may lose its disk, and records a loss beyond the tolerance.
    pub(super) fn admit_disk_loss(&mut self, id: NodeId) -> bool {
        let partition = get_partition(id);
        let is_tolerated =
            self.count_faulty_replicas(partition, Some(id)) <= self.get_fault_limit(partition);
        self.checker.is_beyond_tolerance |= !is_tolerated && self.scenario.may_exceed_tolerance;
        is_tolerated || self.scenario.may_exceed_tolerance
    }

    /// Applies a [`FaultKind::SetReplicaCount`], unless more replicas are faulty than it tolerates.
    pub(super) fn set_replica_count(&mut self, count: u16, stale_nodes: &NodeSet, end: Timestamp) {
        let mut next = self.get_latest_revision().clone();
        if !next.members.parents.is_empty() {
            return;
        }
        let tolerance = VoterSet::new(0..count).tolerance;
        for partition in 0..next.members.targets.len() {
            if self.count_faulty_replicas(next.get_partition_id(partition as u16), None)
                > tolerance.into()
            {
                return;
            }
            let mut replicas = Vec::from_iter(next.members.targets[partition].set.voters.clone());
            let leaving = replicas.split_off(replicas.len().min(count.into()));
            replicas.resize_with(count.into(), || next.allocate_replica(partition));
            let target = &mut next.members.targets[partition];
            let revision = self.revisions.len() as u64;
            (target.removal_revisions).extend(leaving.iter().map(|&it| (it, revision)));
            target.leaving.extend(leaving);
            target.set = VoterSet::new(replicas);
        }
        next.topology.replica_count = count;
        next.members.min_tolerance = next.members.min_tolerance.min(tolerance);
        self.checker
            .coverage
            .count_event("membership.replica_count");
        self.publish_targets(next, stale_nodes, end);
    }

    /// Applies a [`FaultKind::Move`] to a replica of the target.
    pub(super) fn move_replica(
        &mut self,
        partition: usize,
        replica: u16,
        stale_nodes: &NodeSet,
        end: Timestamp,
    ) {
        let mut next = self.get_latest_revision().clone();
        if !next
            .members
            .targets
            .get(partition)
            .is_some_and(|it| it.set.voters.contains(&replica))
        {
            return;
        }
        let successor = next.allocate_replica(partition);
        let target = &mut next.members.targets[partition];
        target.set.voters.remove(&replica);
        target.set.voters.insert(successor);
        target.leaving.insert(replica);
        (target.removal_revisions).insert(replica, self.revisions.len() as u64);
        self.checker.coverage.count_event("move.replica");
        self.publish_targets(next, stale_nodes, end);
    }

    /// Applies a [`FaultKind::Split`].
    pub(super) fn split_partitions(&mut self, stale_nodes: &NodeSet, end: Timestamp) {
        let mut next = self.get_latest_revision().clone();
        let partition_count = 2 * next.members.targets.len();
        let Some(partitioning) =
            Partitioning::new(partition_count).filter(|_| !next.is_change_pending())
        else {
            return;
        };
        next.layout += 1;
        next.topology.partitioning = partitioning;
        let first_index = next.get_partition_id(0).get_replica_indexes().start;
        let next_replica = first_index + next.topology.replica_count;
        let targets = vec![PartitionTarget::new(first_index..next_replica); partition_count];
        next.members.parents = std::mem::replace(&mut next.members.targets, targets);
        next.next_replicas = vec![next_replica; partition_count];
        self.checker.coverage.count_event("split.started");
        self.publish_targets(next, stale_nodes, end);
    }

    /// Applies a [`FaultKind::AddSpares`].
    pub(super) fn add_spares(&mut self, stale_nodes: &NodeSet, end: Timestamp) {
        let mut next = self.get_latest_revision().clone();
        for partition in 0..next.members.targets.len() {
            let spare = next.allocate_replica(partition);
            next.members.targets[partition].spares.insert(spare);
        }
        self.checker.coverage.count_event("membership.spares");
        self.publish_targets(next, stale_nodes, end);
    }

    /// Publishes `revision`, and starts `kiroa cluster wait`.
    pub(super) fn publish_targets(
        &mut self,
        revision: Revision,
        stale_nodes: &NodeSet,
        end: Timestamp,
    ) {
        self.target_revision = self.revisions.len();
        self.publish_revision(revision, stale_nodes, end);
        let interval = self.random.choose_item(&[10, 100, 1000].map(millis));
        self.queue
            .push_event(self.now + interval, Event::OperatorPoll(interval));
    }

    pub(super) fn poll_change(&mut self, interval: Duration) {
        if self.get_latest_revision().is_change_pending() {
            self.client.request_status();
            self.queue
                .push_event(self.now + interval, Event::OperatorPoll(interval));
        }
    }

    /// Returns whether `status` shows that every partition has the latest target.
    pub(super) fn are_targets_reached(&self, status: &ClusterStatus) -> bool {
        status.is_active
            && status.partitions.len() == self.get_latest_revision().members.targets.len()
            && status.partitions.iter().all(|it| {
                it.is_target_reached && it.record.config_revision >= self.target_revision as u64
            })
    }

    /// Does what `kiroa cluster wait` does with a coordinator's status.
    pub(super) fn complete_change(&mut self, status: &ClusterStatus) -> CheckResult {
        if !self.get_latest_revision().is_change_pending()
            || !self.are_targets_reached(status)
            || self.recovery.is_running()
        {
            return Ok(());
        }
        let mut next = self.get_latest_revision().clone();
        next.members.min_tolerance = next.get_target_tolerance();
        for node in next.members.list_parent_nodes() {
            self.checker.check_retirement(node)?;
        }
        if !std::mem::take(&mut next.members.parents).is_empty() {
            self.checker.coverage.count_event("split.completed");
        }
        for (partition, target) in (0..).zip(&mut next.members.targets) {
            for replica in std::mem::take(&mut target.leaving) {
                self.checker
                    .check_removal(NodeId::State { partition, replica })?;
            }
        }
        self.checker
            .coverage
            .count_event("membership.completed_change");
        let max_delay = self.random.choose_item(&[1, 100, 1000].map(millis));
        self.spread_revision(next, max_delay);
        Ok(())
    }
}
