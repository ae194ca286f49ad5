//! Names of versions, sessions, attempts, nodes and partitions.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    Hash, Key, RulesDigest,
    limits::{MAX_PARTITIONS, REPLICAS_PER_LAYOUT},
};

/// Names the state after a sequence of blocks. It is known before the last block executes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct StateVersion {
    /// Height of the last block; 0 for genesis.
    pub height: u64,
    /// The genesis root at height 0, then `H(parent lineage || block_hash)`.
    pub lineage: Hash,
}

impl StateVersion {
    /// Returns the first 48 bits of the lineage, which a metric represents exactly.
    pub fn get_lineage_prefix(&self) -> u64 {
        self.lineage.get_metric_value()
    }

    /// Returns the version that results from executing `block_hash` on this one.
    pub fn derive_child(&self, block_hash: &Hash) -> Self {
        Self {
            height: self.height.saturating_add(1),
            lineage: Hash::digest_parts(&[&self.lineage.0, &block_hash.0]),
        }
    }
}

impl fmt::Display for StateVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:.12}", self.height, self.lineage)
    }
}

/// Names the execution of one block on one base version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId {
    /// Height of the block.
    pub height: u64,
    /// The only version that the block may read.
    pub base_version: StateVersion,
    /// Hash of the block.
    pub block_hash: Hash,
}

impl SessionId {
    /// Returns the version that this session produces.
    pub fn derive_version(&self) -> StateVersion {
        self.base_version.derive_child(&self.block_hash)
    }
}

/// Names one plan for a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// Epoch of the coordinator that issued the attempt.
    pub epoch: u64,
    /// Increases with every attempt of the epoch, across sessions.
    pub sequence: u64,
    /// Digest of the slices and their placement.
    pub plan_hash: Hash,
}

/// The result of one block. The state service stores one for every committed height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The version that the block produced.
    pub version: StateVersion,
    /// Hash of the block; zero for genesis.
    pub block_hash: Hash,
    /// Merkle root of the whole state.
    pub state_root: Hash,
    /// Digest of the block's status bytes; zero for genesis.
    pub receipts_root: Hash,
}

impl Header {
    /// Returns the header of height 0.
    pub fn from_genesis_root(state_root: Hash) -> Self {
        Self {
            version: StateVersion {
                height: 0,
                lineage: state_root,
            },
            block_hash: Hash::ZERO,
            state_root,
            receipts_root: Hash::ZERO,
        }
    }

    /// Returns the header hash, as docs/ledger.md defines it. `rules` is the digest at this height.
    pub fn compute_hash(&self, rules: &RulesDigest) -> Hash {
        /// The value for a block format without a timestamp.
        const TIMESTAMP_MS: u64 = 0;
        Hash::digest_parts(&[
            b"kiroa/header/v1",
            &self.version.height.to_le_bytes(),
            &TIMESTAMP_MS.to_le_bytes(),
            &rules.version.to_le_bytes(),
            &rules.hash.0,
            &self.version.lineage.0,
            &self.block_hash.0,
            &self.state_root.0,
            &self.receipts_root.0,
        ])
    }
}

/// The trie node that covers all records under a key prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubtreeRoot {
    /// No record.
    #[default]
    Empty,
    /// Exactly one record. Its preimage is kept because it may end another prefix's proof.
    Leaf {
        /// Key of the record.
        key: Key,
        /// Digest of the record's value.
        value_hash: Hash,
    },
    /// Two or more records.
    Internal(Hash),
}

impl SubtreeRoot {
    /// Stands for a partition's root at a height from before the split that created the partition.
    /// Only its parent has hashed that version. No records have this root.
    pub const UNKNOWN: Self = Self::Internal(Hash::ZERO);

    /// Returns whether the roots are equal, or either is [`Self::UNKNOWN`].
    pub fn is_compatible(self, other: Self) -> bool {
        self == other || self == Self::UNKNOWN || other == Self::UNKNOWN
    }
}

/// Division of the key space into a power-of-two number of prefixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partitioning {
    prefix_bits: u32,
}

impl Partitioning {
    /// Returns `None` unless `partition_count` is a power of two up to [`MAX_PARTITIONS`].
    pub fn new(partition_count: usize) -> Option<Self> {
        (partition_count.is_power_of_two() && partition_count <= MAX_PARTITIONS).then(|| Self {
            prefix_bits: partition_count.trailing_zeros(),
        })
    }

    /// Returns the number of leading key bits that select the partition.
    pub fn prefix_bits(self) -> u32 {
        self.prefix_bits
    }

    /// Returns the number of partitions.
    pub fn partition_count(self) -> u16 {
        1 << self.prefix_bits
    }

    /// Returns the partition that owns `key`.
    #[inline]
    pub fn find_partition(self, key: &Key) -> u16 {
        u16::from(key.0[0]) >> (8 - self.prefix_bits)
    }
}

/// The number of nodes of each role in a cluster. Identifiers are never reused, so the counts include
/// the coordinators and shards that were removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Topology {
    /// Number of coordinators, standbys included.
    pub coordinator_count: u16,
    /// Number of shards.
    pub shard_count: u16,
    /// Division of the key space.
    pub partitioning: Partitioning,
    /// Number of replicas that should vote in each partition. [`crate::ClusterMembers`] has their
    /// indexes.
    pub replica_count: u16,
}

impl Topology {
    /// Returns the size of a majority of one partition's replicas.
    pub fn majority(&self) -> usize {
        usize::from(self.replica_count) / 2 + 1
    }

    /// Returns the tolerance of a partition with `replica_count` voters.
    pub fn get_tolerance(&self) -> u16 {
        crate::VoterSet::new(0..self.replica_count).tolerance
    }

    /// Raises the counts so that they include the identifiers `shards` and `coordinators`.
    pub fn include_members(&mut self, shards: &[u16], coordinators: &[u16]) {
        for (count, ids) in [
            (&mut self.shard_count, shards),
            (&mut self.coordinator_count, coordinators),
        ] {
            *count = (ids.iter()).fold(*count, |count, id| count.max(id.saturating_add(1)));
        }
    }

    /// Lists the state nodes of a new cluster, partition by partition.
    pub fn list_state_nodes(self) -> impl Iterator<Item = NodeId> {
        (0..self.partitioning.partition_count()).flat_map(move |partition| {
            (0..self.replica_count).map(move |replica| NodeId::State { partition, replica })
        })
    }

    /// Lists the nodes of a new cluster: coordinators, then shards, then state nodes.
    pub fn list_nodes(self) -> impl Iterator<Item = NodeId> {
        let coordinators = (0..self.coordinator_count).map(NodeId::Coordinator);
        coordinators
            .chain((0..self.shard_count).map(NodeId::Shard))
            .chain(self.list_state_nodes())
    }
}

/// Names a node. It displays as `coordinator-I`, `shard-I` or `state-P-R`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    /// An active or standby coordinator.
    Coordinator(u16),
    /// A shard.
    Shard(u16),
    /// One replica of one partition.
    State {
        /// Index of the partition.
        partition: u16,
        /// Index of the replica within the partition.
        replica: u16,
    },
}

impl NodeId {
    /// Returns the partition of a state node.
    pub fn get_partition_id(self) -> Option<PartitionId> {
        match self {
            Self::State { partition, replica } => Some(PartitionId {
                layout: replica / REPLICAS_PER_LAYOUT,
                index: partition,
            }),
            Self::Coordinator(_) | Self::Shard(_) => None,
        }
    }
}

/// Names a partition across splits. A split replaces each partition by two *children* in the next
/// *layout*. The replica indexes of a layout begin at its multiple of [`REPLICAS_PER_LAYOUT`], so a
/// node's name implies its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartitionId {
    /// The number of splits before the partition.
    pub layout: u16,
    /// Index of the partition in its layout.
    pub index: u16,
}

impl PartitionId {
    /// Returns the partition of which this one has half the keys.
    pub fn get_parent(self) -> Option<Self> {
        Some(Self {
            layout: self.layout.checked_sub(1)?,
            index: self.index / 2,
        })
    }

    /// Returns the indexes that the partition's replicas can have.
    pub fn get_replica_indexes(self) -> std::ops::Range<u16> {
        let first_index = self.layout.saturating_mul(REPLICAS_PER_LAYOUT);
        first_index..first_index.saturating_add(REPLICAS_PER_LAYOUT)
    }

    /// Returns the name of the replica with index `replica`.
    pub fn get_node(self, replica: u16) -> NodeId {
        NodeId::State {
            partition: self.index,
            replica,
        }
    }
}

impl fmt::Display for PartitionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of layout {}", self.index, self.layout)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&match self {
            Self::Coordinator(index) => format!("coordinator-{index}"),
            Self::Shard(index) => format!("shard-{index}"),
            Self::State { partition, replica } => format!("state-{partition}-{replica}"),
        })
    }
}

/// The text is not a node name.
#[derive(Debug, thiserror::Error)]
#[error("expected a node name of the form coordinator-I, shard-I or state-P-R, found {0:?}")]
pub struct ParseNodeIdError(String);

impl FromStr for NodeId {
    type Err = ParseNodeIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_index = |digits: &str| {
            digits
                .parse()
                .map_err(|_| ParseNodeIdError(text.to_owned()))
        };
        match text.split('-').collect::<Vec<_>>()[..] {
            ["coordinator", index] => Ok(Self::Coordinator(parse_index(index)?)),
            ["shard", index] => Ok(Self::Shard(parse_index(index)?)),
            ["state", partition, replica] => Ok(Self::State {
                partition: parse_index(partition)?,
                replica: parse_index(replica)?,
            }),
            _ => Err(ParseNodeIdError(text.to_owned())),
        }
    }
}
