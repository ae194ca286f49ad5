//! The members that `cluster.toml` names.

use std::collections::{BTreeMap, BTreeSet};

use crate::{NodeId, Topology, VoterSet};

/// The configured replicas of one partition, in three disjoint groups. The partition's
/// [`MembershipRecord`](crate::MembershipRecord), not this, decides who votes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartitionTarget {
    /// The set towards which the leader changes the record.
    pub set: VoterSet,
    /// Indexes of the replicas that may replace a silent one.
    pub spares: BTreeSet<u16>,
    /// Indexes of the replicas that the operator has removed, and that a record may still need.
    pub leaving: BTreeSet<u16>,
    /// For each of `leaving`, an upper bound on the revision of `cluster.toml` that has removed it.
    pub removal_revisions: BTreeMap<u16, u64>,
    /// The zone of each replica, or its host in a cluster without zones.
    pub zones: BTreeMap<u16, String>,
    /// The host of each replica.
    pub hosts: BTreeMap<u16, String>,
    /// Whether a recovery has started the history, possibly without most replicas of `set`.
    pub is_recovered: bool,
}

impl PartitionTarget {
    /// Returns the target of `voters` at the default tolerance, with no other replica.
    pub fn new(voters: impl IntoIterator<Item = u16>) -> Self {
        Self {
            set: VoterSet::new(voters),
            spares: BTreeSet::new(),
            leaving: BTreeSet::new(),
            removal_revisions: BTreeMap::new(),
            zones: BTreeMap::new(),
            hosts: BTreeMap::new(),
            is_recovered: false,
        }
    }

    /// Returns the indexes of all three groups.
    pub fn list_replicas(&self) -> BTreeSet<u16> {
        &(&self.set.voters | &self.spares) | &self.leaving
    }

    /// Returns how many of `peers` share the zone of `replica`, and how many its host. Of two candidates
    /// for a vote, the one with fewer is lost together with fewer voters.
    pub fn count_neighbors<'a>(
        &self,
        replica: u16,
        peers: impl IntoIterator<Item = &'a u16> + Clone,
    ) -> [usize; 2] {
        [&self.zones, &self.hosts].map(|locations| {
            let is_neighbor = |peer: &&u16| locations.get(peer) == locations.get(&replica);
            peers.clone().into_iter().filter(is_neighbor).count()
        })
    }

    /// Returns whether `replica` is in any group.
    pub fn contains(&self, replica: u16) -> bool {
        let groups = [&self.set.voters, &self.spares, &self.leaving];
        groups.iter().any(|group| group.contains(&replica))
    }
}

/// The nodes that have an address in one revision of `cluster.toml`. Indexes are never reused, so
/// they have gaps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterMembers {
    /// The revision of `cluster.toml`.
    pub revision: u64,
    /// The indexes of the coordinators, in ascending order.
    pub coordinators: Vec<u16>,
    /// The indexes of the shards, in ascending order.
    pub shards: Vec<u16>,
    /// The replicas of each partition.
    pub targets: Vec<PartitionTarget>,
    /// During a split, the replicas of the previous layout, which has half as many partitions.
    /// Otherwise empty.
    pub parents: Vec<PartitionTarget>,
    /// A lower bound on the tolerance of every partition, which outlasts a replica's disk.
    pub min_tolerance: u16,
}

impl ClusterMembers {
    /// Returns the members of a new cluster with the counts of `topology`.
    pub fn new(topology: Topology) -> Self {
        let target = PartitionTarget::new(0..topology.replica_count);
        Self {
            revision: 0,
            coordinators: Vec::from_iter(0..topology.coordinator_count),
            shards: Vec::from_iter(0..topology.shard_count),
            min_tolerance: target.set.tolerance,
            parents: Vec::new(),
            targets: vec![target; topology.partitioning.partition_count().into()],
        }
    }

    /// Returns whether `node` is a member.
    pub fn contains(&self, node: NodeId) -> bool {
        match node {
            NodeId::Coordinator(index) => self.coordinators.contains(&index),
            NodeId::Shard(index) => self.shards.contains(&index),
            NodeId::State { .. } => self.find_target(node).is_some(),
        }
    }

    /// Returns the target that names the state node `node`.
    pub fn find_target(&self, node: NodeId) -> Option<&PartitionTarget> {
        let NodeId::State { partition, replica } = node else {
            return None;
        };
        let layouts = [&self.targets, &self.parents].into_iter();
        let mut targets = layouts.filter_map(|targets| targets.get(usize::from(partition)));
        targets.find(|target| target.contains(replica))
    }

    /// Lists the state nodes of [`Self::parents`].
    pub fn list_parent_nodes(&self) -> impl Iterator<Item = NodeId> {
        list_target_nodes(&self.parents)
    }

    /// Lists the state nodes, partition by partition, and those of the parents first.
    pub fn list_state_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.list_parent_nodes()
            .chain(list_target_nodes(&self.targets))
    }

    /// Lists coordinators, then shards, then state nodes.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        let coordinators = self.coordinators.iter().copied().map(NodeId::Coordinator);
        coordinators
            .chain(self.shards.iter().copied().map(NodeId::Shard))
            .chain(self.list_state_nodes())
    }
}

fn list_target_nodes(targets: &[PartitionTarget]) -> impl Iterator<Item = NodeId> {
    (0..).zip(targets).flat_map(|(partition, target)| {
        let replicas = target.list_replicas().into_iter();
        replicas.map(move |replica| NodeId::State { partition, replica })
    })
}
