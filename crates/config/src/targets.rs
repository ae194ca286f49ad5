//! The `[[targets]]` tables of `cluster.toml`, which name the replicas of each partition.

use std::collections::BTreeSet;

use kiroa_types::{ClusterMembers, NodeId, PartitionTarget, Topology, VoterSet};
use serde::{Deserialize, Serialize};

use crate::ClusterConfig;

/// The configured replicas of one partition. See [`PartitionTarget`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
            Some((
                replica,
                self.zones.get_zone(host).unwrap_or(host).to_owned(),
            ))
        };
        PartitionTarget {
            set: VoterSet::new(table.replicas.iter().copied()),
            spares: table.spares.clone(),
            leaving: table.leaving.clone(),
            zones: indexes.filter_map(locate_replica).collect(),
        }
    }

    /// Returns the nodes and targets, as the state machines take them.
    pub fn list_members(&self) -> ClusterMembers {
        ClusterMembers {
            revision: self.revision,
            coordinators: self.list_coordinators(),
            shards: self.list_shards(),
            targets: (0..)
                .zip(&self.targets)
                .map(|(partition, table)| self.create_target(partition, table))
                .collect(),
            min_tolerance: self.min_tolerance,
        }
    }

    /// Lists the state nodes, including spares and leaving replicas, partition by partition.
    pub fn list_state_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.list_nodes();
        nodes.retain(|node| matches!(node, NodeId::State { .. }));
        nodes
    }

    /// Lists the state nodes of `partition`, including spares and leaving replicas.
    pub fn list_replicas(&self, partition: u16) -> Vec<NodeId> {
        let [first, last] = [0, u16::MAX].map(|replica| NodeId::State { partition, replica });
        Vec::from_iter(self.nodes.range(first..=last).map(|(&node, _)| node))
    }

    /// Returns whether `node` is a replica that the operator has removed or moved.
    pub fn is_leaving(&self, node: NodeId) -> bool {
        let NodeId::State { partition, replica } = node else {
            return false;
        };
        let table = self.targets.get(usize::from(partition));
        table.is_some_and(|table| table.leaving.contains(&replica))
    }

    /// Lists the nodes on `host` that are not leaving.
    pub(crate) fn list_remaining_host_nodes(&self, host: &str) -> Vec<NodeId> {
        let mut nodes = self.list_host_nodes(host);
        nodes.retain(|&node| !self.is_leaving(node));
        nodes
    }

    /// Lists the names that were assigned and no longer have an address.
    pub fn list_removed_nodes(&self) -> Vec<NodeId> {
        let replicas = (0..).zip(&self.targets).flat_map(|(partition, table)| {
            (0..table.next_replica).map(move |replica| NodeId::State { partition, replica })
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
            || self.targets.iter().any(|table| !table.leaving.is_empty())
    }

    /// Fails unless the targets agree with the counts and with `min_tolerance`.
    pub(crate) fn check_targets(&self) -> Result<(), String> {
        let partition_count = self.topology.partitioning.partition_count();
        let replica_count = self.topology.replica_count;
        if self.targets.len() != usize::from(partition_count) {
            return Err(format!(
                "it has {} [[targets]] for {partition_count} partitions",
                self.targets.len()
            ));
        }
        for (partition, table) in self.targets.iter().enumerate() {
            let indexes = &(&table.replicas | &table.spares) | &table.leaving;
            if table.replicas.len() != usize::from(replica_count)
                || indexes.len() != table.replicas.len() + table.spares.len() + table.leaving.len()
                || indexes.last() >= Some(&table.next_replica)
            {
                return Err(format!(
                    "the target of partition {partition} must have {replica_count} replicas, and \
                     distinct indexes below next_replica; change it with `kiroa cluster set-replicas`"
                ));
            }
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
