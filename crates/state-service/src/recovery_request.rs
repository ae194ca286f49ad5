//! The requests with which a recovery inspects a replica and moves it to a new history.

use std::collections::BTreeSet;

use kiroa_protocol::VotingStatus;
use kiroa_storage::CommittedHeader;
use kiroa_types::{BuildId, Hash, Header, HistoryId, MembershipRecord, StateVersion, SubtreeRoot};
use serde::{Deserialize, Serialize};

/// A step of a recovery. Each may be repeated, and is answered by [`ReplicaEvidence`]. A replica
/// refuses a step that names another incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryRequest {
    /// Changes nothing.
    GetEvidence,
    /// Makes the replica ignore coordinators and shards until its restart. It writes nothing.
    Detach {
        /// From the evidence.
        incarnation: u64,
    },
    /// Moves a detached replica to a new history. It has finished once the evidence has the
    /// history id and the record.
    Install(Box<Installation>),
}

/// The start of a new history in one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Installation {
    /// From the evidence.
    pub incarnation: u64,
    /// A child of the configured history id.
    pub history_id: HistoryId,
    /// The highest committed version that every partition has. It is below this replica's watermark only
    /// if `shared_height` permits that.
    pub target: CommittedHeader,
    /// The later versions with which the history starts, each with a build that produced it in every
    /// partition. The replica only logs them, and the first election commits them.
    pub adopted: Vec<(StateVersion, BuildId)>,
    /// Consecutive headers that end with that of `target`. They include every header that a replica
    /// in `sources` lacks.
    pub headers: Vec<Header>,
    /// The first membership record, which the replica syncs only together with or after those versions.
    pub record: MembershipRecord,
    /// Indexes of the replicas whose logs hold them. They are installed before the others.
    pub sources: BTreeSet<u16>,
    /// The height up to which this replica's log already has those versions and their outcomes.
    /// If it is above [`Self::get_start`], the operator has given up the replica's commits up to it.
    pub shared_height: u64,
    /// The record of a replica outside `sources` while it copies. It keeps the rank of that replica's
    /// log, in case the sources are lost. It precedes `record` in its sequence or required height.
    pub interim_record: Option<MembershipRecord>,
}

impl Installation {
    /// Returns the version at which the history starts.
    pub fn get_start(&self) -> StateVersion {
        let last = self.adopted.last();
        last.map_or(self.target.header.version, |&(version, _)| version)
    }
}

/// What a replica can tell about its disk, in any voting status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaEvidence {
    /// Random for each start of the replica.
    pub incarnation: u64,
    /// The history id with which the replica was started.
    pub configured_history_id: HistoryId,
    /// The history id on its disk. It differs from an installation until its publication.
    pub history_id: HistoryId,
    /// Whether the replica is verified.
    pub voting_status: VotingStatus,
    /// The lower bound on the tolerance in its `cluster.toml`.
    pub min_tolerance: u16,
    /// Whether it is detached, and `blocks` lists every block that it may have acknowledged.
    pub is_detached: bool,
    /// Whether a log write has been running for over a second, or `unreadable_segment` keeps a
    /// logged block from being hashed.
    pub is_log_stalled: bool,
    /// The name of a segment file whose records neither the disk nor the memory can supply.
    pub unreadable_segment: Option<String>,
    /// The highest durably promised epoch.
    pub promised_epoch: u64,
    /// The synced membership record.
    pub record: Option<MembershipRecord>,
    /// The recent committed headers, consecutive and up to the watermark; empty without state.
    pub headers: Vec<CommittedHeader>,
    /// The consecutive durable blocks above the watermark.
    pub blocks: Vec<DurableBlock>,
}

/// One partition's part of the header of a durable block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurableBlock {
    /// The version that the block produces.
    pub version: StateVersion,
    /// Hash of the block.
    pub block_hash: Hash,
    /// The partition's root after the block.
    pub subtree_root: SubtreeRoot,
    /// Digest of the partition's receipts. Only partition 0 stores receipts.
    pub receipts_root: Hash,
    /// The builds that the log names as producers of this outcome.
    pub builds: Vec<BuildId>,
}
