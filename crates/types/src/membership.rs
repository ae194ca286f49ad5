//! The membership of one partition.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The voters of a partition.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoterSet {
    /// Replica indexes.
    pub voters: BTreeSet<u16>,
    /// The number of replicas that may have an old or empty disk at once.
    pub tolerance: u16,
}

impl VoterSet {
    /// Returns the set of `voters` with the default tolerance, which is their largest minority.
    pub fn new(voters: impl IntoIterator<Item = u16>) -> Self {
        let voters = BTreeSet::from_iter(voters);
        let tolerance = (voters.len().saturating_sub(1) / 2) as u16;
        Self { voters, tolerance }
    }

    /// Returns whether every majority has a voter that is not faulty.
    pub fn is_valid(&self) -> bool {
        self.voters.len() >= (2 * usize::from(self.tolerance)).max(1)
    }

    /// Returns the number of voters in the smallest majority.
    pub fn get_majority_size(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Returns whether `predicate` holds for a majority of the voters.
    pub fn has_majority(&self, predicate: impl Fn(u16) -> bool) -> bool {
        let matches = self.voters.iter().filter(|&&voter| predicate(voter));
        matches.count() >= self.get_majority_size()
    }
}

/// The membership of a partition. Each replica stores the latest one apart from its blocks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MembershipRecord {
    /// The epoch of the leader that issued it, and thus the `log_epoch` of a replica that stores it.
    pub epoch: u64,
    /// Counts the records of that epoch from 0.
    pub sequence: u64,
    /// A replica syncs the record only after all blocks up to this height.
    pub required_height: u64,
    /// The revision of `cluster.toml` whose target the record approaches. A leader with a lower
    /// revision adds and drops no member.
    pub config_revision: u64,
    /// The voters.
    pub set: VoterSet,
    /// The voters after the change in progress. A record that has them is *joint*.
    pub next_set: Option<VoterSet>,
    /// Indexes of the replicas that receive blocks without voting.
    pub learners: BTreeSet<u16>,
    /// Whether blocks commit in the partition's layout.
    pub phase: LayoutPhase,
}

/// The part that a partition has in a split. Blocks commit in one layout at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LayoutPhase {
    /// The partition is a child that copies its parent's commits. An election uses the record only
    /// if it is the layout's origin.
    Pending,
    /// Blocks commit in the partition.
    Serving {
        /// The position of the pending records from which the layout's first election started. Any
        /// such record thus proves that the seal of the previous layout is durable.
        origin: RecordPosition,
    },
    /// No epoch with this record commits a block. Only the first partition of a layout has it.
    Sealed {
        /// The origin of the next layout, once this record is durable.
        successor: RecordPosition,
    },
}

impl Default for LayoutPhase {
    /// Returns the phase of a layout that no split has created.
    fn default() -> Self {
        Self::Serving {
            origin: RecordPosition::default(),
        }
    }
}

impl MembershipRecord {
    /// Returns the first record of `epoch`, with no learners and no change in progress.
    pub fn new(epoch: u64, required_height: u64, set: VoterSet) -> Self {
        Self {
            epoch,
            sequence: 0,
            required_height,
            config_revision: 0,
            set,
            next_set: None,
            learners: BTreeSet::new(),
            phase: LayoutPhase::default(),
        }
    }

    /// Returns the key that orders the records of one history.
    pub fn get_position(&self) -> RecordPosition {
        RecordPosition {
            epoch: self.epoch,
            sequence: self.sequence,
        }
    }

    /// Returns whether an election may select the record, in a layout whose `origin` may be known.
    ///
    /// Other pending records may name other voters, which no later commit involves.
    pub fn is_electable(&self, origin: Option<RecordPosition>) -> bool {
        self.phase != LayoutPhase::Pending || origin == Some(self.get_position())
    }

    /// Lists `set`, and `next_set` if the record is joint.
    pub fn list_sets(&self) -> impl Iterator<Item = &VoterSet> {
        std::iter::once(&self.set).chain(&self.next_set)
    }

    /// Returns whether `replica` is in either set.
    pub fn is_voter(&self, replica: u16) -> bool {
        self.list_sets().any(|set| set.voters.contains(&replica))
    }

    /// Returns whether `replica` is a voter or a learner.
    pub fn is_member(&self, replica: u16) -> bool {
        self.is_voter(replica) || self.learners.contains(&replica)
    }

    /// Returns the indexes of the voters and learners.
    pub fn list_members(&self) -> BTreeSet<u16> {
        let voters = self.list_sets().flat_map(|set| &set.voters);
        voters.chain(&self.learners).copied().collect()
    }

    /// Returns whether `predicate` holds for a majority of each set.
    pub fn has_majority(&self, predicate: impl Fn(u16) -> bool) -> bool {
        self.list_sets().all(|set| set.has_majority(&predicate))
    }
}

/// Orders the [`MembershipRecord`]s of one partition.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RecordPosition {
    /// As [`MembershipRecord::epoch`].
    pub epoch: u64,
    /// As [`MembershipRecord::sequence`].
    pub sequence: u64,
}
