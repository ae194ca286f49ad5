//! The `[[targets]]` tables of `cluster.toml`, which name the replicas of each partition.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_types::{ClusterMembers, NodeId, PartitionId, PartitionTarget, Topology, VoterSet};
use serde::{Deserialize, Serialize};

use crate::ClusterConfig;

/// The configured replicas of one partition. See [`PartitionTarget`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TargetTable {
    /// Indexes of the replicas that should vote.
    pub replicas: BTreeSet<u16>,
    /// As [`PartitionTarget::spares`].
    pub spares: BTreeSet<u16>,
    /// As [`PartitionTarget::leaving`].
    pub leaving: BTreeSet<u16>,
    /// The lowest index that no replica of the partition has ever had.
    pub next_replica: u16,
    /// The index of each leaving replica that was moved, with that of its successor.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moves: Vec<[u16; 2]>,
    /// The index of each leaving replica, with the revision that has removed it. A program of
    /// protocol 6 would refuse the key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removals: Vec<(u16, u64)>,
}

impl TargetTable {
    /// Returns the tables of a new cluster.
    pub(crate) fn create_tables(topology: Topology) -> Vec<Self> {
        let table = Self {
            replicas: BTreeSet::from_iter(0..topology.replica_count),
            spares: BTreeSet::new(),
            leaving: BTreeSet::new(),
            next_replica: topology.replica_count,
            moves: Vec::new(),
            removals: Vec::new(),
        };
        vec![table; topology.partitioning.partition_count().into()]
    }
}

impl ClusterConfig {
    /// Returns the target of `partition`, which has `table`.
    pub(crate) fn create_target(&self, partition: u16, table: &TargetTable) -> PartitionTarget {
        let indexes = table
            .replicas
            .iter()
            .chain(&table.spares)
            .chain(&table.leaving);
        let locate_replica = |&replica: &u16| {
            let host = &self.nodes.get(&NodeId::State { partition, replica })?.host;
            Some((replica, host.clone()))
        };
        let hosts = BTreeMap::from_iter(indexes.filter_map(locate_replica));
        let get_zone = |(&replica, host): (&u16, &String)| {
            (
                replica,
                self.zones.get_zone(host).unwrap_or(host).to_owned(),
            )
        };
        // A removal under protocol 6 has no entry, and may be as late as this revision (P3).
        let upper_bounds = table.leaving.iter().map(|&it| (it, self.revision));
        PartitionTarget {
            set: VoterSet::new(table.replicas.iter().copied()),
            spares: table.spares.clone(),
            leaving: table.leaving.clone(),
            removal_revisions: upper_bounds.chain(table.removals.clone()).collect(),
            zones: hosts.iter().map(get_zone).collect(),
            hosts,
            is_recovered: self.get_recovered_history_id().is_some(),
        }
    }

    fn create_targets(&self, tables: &[TargetTable]) -> Vec<PartitionTarget> {
        let tables = (0..).zip(tables);
        Vec::from_iter(tables.map(|(partition, table)| self.create_target(partition, table)))
    }

    /// Returns the nodes and targets, as the state machines take them.
    pub fn list_members(&self) -> ClusterMembers {
        ClusterMembers {
            revision: self.revision,
            coordinators: self.list_coordinators(),
            shards: self.list_shards(),
            targets: self.create_targets(&self.targets),
            parents: self.create_targets(&self.parents),
            min_tolerance: self.min_tolerance,
        }
    }

    /// Returns the partition with `index` in the layout of the targets.
    pub fn get_partition_id(&self, index: u16) -> PartitionId {
        PartitionId {
            layout: self.splits.len() as u16,
            index,
        }
    }

    /// Returns the number of partitions in `layout`, which is not later than that of the targets.
    pub fn count_partitions(&self, layout: u16) -> u16 {
        let split_count = self.splits.len().saturating_sub(layout.into());
        self.topology.partitioning.partition_count() >> split_count
    }

    /// Lists the state nodes, including spares, leaving replicas and parents, by name.
    pub fn list_state_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.list_nodes();
        nodes.retain(|node| matches!(node, NodeId::State { .. }));
        nodes
    }

    /// Lists the state nodes of `partition`, including spares and leaving replicas.
    pub fn list_replicas(&self, partition: u16) -> Vec<NodeId> {
        self.list_partition_nodes(self.get_partition_id(partition))
    }

    /// As [`Self::list_replicas`], in any layout.
    pub fn list_partition_nodes(&self, partition: PartitionId) -> Vec<NodeId> {
        let indexes = partition.get_replica_indexes();
        let names = partition.get_node(indexes.start)..partition.get_node(indexes.end);
        Vec::from_iter(self.nodes.range(names).map(|(&node, _)| node))
    }

    /// Returns whether `node` is a replica of a layout that a split replaces or has replaced.
    pub fn is_parent(&self, node: NodeId) -> bool {
        node.get_partition_id()
            .is_some_and(|it| usize::from(it.layout) < self.splits.len())
    }

    /// Returns whether `node` is a replica that the operator has removed, moved or split.
    pub fn is_leaving(&self, node: NodeId) -> bool {
        let NodeId::State { partition, replica } = node else {
            return false;
        };
        let table = self.targets.get(usize::from(partition));
        let is_parent = self.is_parent(node) && self.nodes.contains_key(&node);
        is_parent || table.is_some_and(|table| table.leaving.contains(&replica))
    }

    /// Lists the nodes on `host` that are not leaving.
    pub(crate) fn list_remaining_host_nodes(&self, host: &str) -> Vec<NodeId> {
        let mut nodes = self.list_host_nodes(host);
        nodes.retain(|&node| !self.is_leaving(node));
        nodes
    }

    /// Lists the names that were assigned and no longer have an address.
    pub fn list_removed_nodes(&self) -> Vec<NodeId> {
        let earlier = (0..).zip(&self.splits).flat_map(|(layout, &next_replica)| {
            (0..self.count_partitions(layout))
                .map(move |index| (PartitionId { layout, index }, next_replica))
        });
        let current = (0..)
            .zip(&self.targets)
            .map(|(index, table)| (self.get_partition_id(index), table.next_replica));
        let replicas = earlier
            .chain(current)
            .flat_map(|(partition, next_replica)| {
                let first_index = partition.get_replica_indexes().start;
                (first_index..next_replica).map(move |replica| partition.get_node(replica))
            });
        (0..self.topology.coordinator_count)
            .map(NodeId::Coordinator)
            .chain((0..self.topology.shard_count).map(NodeId::Shard))
            .chain(replicas)
            .filter(|node| !self.nodes.contains_key(node))
            .collect()
    }

    /// Returns whether [`crate::ClusterEditor::complete_replica_change`] is due once the records
    /// have reached the targets.
    pub fn has_incomplete_replica_change(&self) -> bool {
        self.min_tolerance < self.topology.get_tolerance()
            || !self.parents.is_empty()
            || self.targets.iter().any(|table| !table.leaving.is_empty())
    }

    /// Fails unless the `tables` with `name` describe the partitions of `layout`.
    fn check_layout(&self, layout: u16, tables: &[TargetTable], name: &str) -> Result<(), String> {
        let (partition_count, replica_count) =
            (self.count_partitions(layout), self.topology.replica_count);
        if tables.len() != usize::from(partition_count) {
            return Err(format!(
                "it has {} [[{name}]] for {partition_count} partitions",
                tables.len()
            ));
        }
        for (index, table) in (0..).zip(tables) {
            let indexes = &(&table.replicas | &table.spares) | &table.leaving;
            let valid_indexes = PartitionId { layout, index }.get_replica_indexes();
            if table.replicas.len() != usize::from(replica_count)
                || indexes.len() != table.replicas.len() + table.spares.len() + table.leaving.len()
                || indexes.first() < Some(&valid_indexes.start)
                || indexes.last() >= Some(&table.next_replica)
                || table.next_replica > valid_indexes.end
            {
                return Err(format!(
                    "the target of partition {index} must have {replica_count} replicas, and \
                     distinct indexes below next_replica; change it with `kiroa cluster set-replicas`"
                ));
            }
        }
        Ok(())
    }

    /// Fails unless the targets agree with the counts and with `min_tolerance`.
    pub(crate) fn check_targets(&self) -> Result<(), String> {
        let partition_count = self.topology.partitioning.partition_count();
        let replica_count = self.topology.replica_count;
        if self.splits.len() > self.topology.partitioning.prefix_bits() as usize {
            return Err(format!(
                "it has {} splits for {partition_count} partitions",
                self.splits.len()
            ));
        }
        let layout = self.get_partition_id(0).layout;
        self.check_layout(layout, &self.targets, "targets")?;
        if !self.parents.is_empty() {
            let layout = layout
                .checked_sub(1)
                .ok_or("it has [[parents]] but no splits")?;
            self.check_layout(layout, &self.parents, "parents")?;
        }
        if self.min_tolerance > self.topology.get_tolerance() {
            return Err(format!(
                "min_tolerance {} is above the tolerance of {replica_count} replicas",
                self.min_tolerance
            ));
        }
        Ok(())
    }
}
