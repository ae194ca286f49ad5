//! The requests that a coordinator accepts from clients, independent of gRPC.

mod block;
mod placement;

pub use block::{
    BatchReference, BlockContent, ManifestRun, RunPlacement, RunSource, SubmittedBlock,
    check_block_bytes,
};
pub use placement::{Placement, RunRequest};

use bytes::Bytes;
use kiroa_types::{
    Hash, Header, HistoryId, Key, MembershipRecord, NodeId, RulesDigest, StateVersion, ValueList,
};
use serde::{Deserialize, Serialize};

use crate::BlockRun;

/// A client request. Each gets one response within the coordinator's request timeout.
#[derive(Clone, Debug)]
pub enum Request {
    /// Commit a final block. Blocks must be requested in height order, but need not wait for each
    /// other. Answered by [`Response::Result`]. Repeating it is harmless.
    ///
    /// The request must name the block's parent: by [`SubmittedBlock::parent_lineage`], as the
    /// previous block of `stream`, or as a committed block up to `acknowledged_height`.
    Submit {
        /// The block.
        block: SubmittedBlock,
        /// The highest height that the client has seen committed.
        acknowledged_height: u64,
        /// No block is accepted after a refused one of the same stream. The driver chooses the
        /// identifier.
        stream: Option<u64>,
    },
    /// No further block of `stream` follows, and its responses are no longer read. Its pending
    /// submissions get [`ApiError::Timeout`], but accepted blocks stay final. Answered at once by
    /// [`Response::Accepted`].
    CloseStream {
        /// The identifier in [`Request::Submit`].
        stream: u64,
    },
    /// Execute a proposal without persisting it. Answered by [`Response::Result`].
    Speculate {
        /// The block.
        block: SubmittedBlock,
        /// Lineage of the parent: a live proposal or block, or the committed version. `None`
        /// selects the last final block.
        parent_lineage: Option<Hash>,
    },
    /// Commit a proposal and its speculative ancestors, and drop their rivals. Answered by
    /// [`Response::Result`].
    Finalize {
        /// The version that the proposal produces.
        version: StateVersion,
        /// The highest height that the client has seen committed.
        acknowledged_height: u64,
    },
    /// Drop every proposal at or above `height`. Answered by [`Response::Abandoned`].
    Abandon {
        /// The lowest height to drop.
        height: u64,
    },
    /// A long poll. Answered by [`Response::Placement`] when the revision differs from
    /// `known_revision`, or after 50 ms.
    GetPlacement {
        /// The revision that the sender has; 0 if it has none.
        known_revision: u64,
    },
    /// Send a run of an arriving block to a shard. Answered at once by [`Response::Accepted`].
    ForwardRun {
        /// Index of the shard.
        shard: u16,
        /// The run.
        run: BlockRun,
    },
    /// Tells a standby that the client has lost its connection to the leader. The standby decides
    /// whether to start an election. Answered at once by [`Response::Accepted`].
    TakeOver {
        /// The epoch of that leader.
        epoch: u64,
    },
    /// Precedes the exit of the process; no API accepts it. Answered by [`Response::Accepted`] once a
    /// leader has demoted the silent voters, or after 2 s.
    Stop,
    /// Ends the current wait for those of [`ClusterStatus::awaited_nodes`] that are in `nodes`.
    /// Answered at once by [`Response::Accepted`].
    ReportStopped {
        /// Shards and coordinators that do not run, and therefore know no committed block.
        nodes: Vec<NodeId>,
    },
    /// Answered by [`Response::Status`], also on a standby.
    GetStatus,
    /// Answered by [`Response::Result`].
    GetResult {
        /// The height.
        height: u64,
        /// Whether to wait for an uncommitted height, up to the request timeout.
        is_waiting: bool,
        /// Whether to refuse a result without receipts while a silent replica may have them.
        is_every_replica_required: bool,
        /// Whether this coordinator returned the previous result of the same stream. A quorum has
        /// then confirmed its epoch since the stream began, so any recent confirmation suffices.
        is_continuation: bool,
    },
    /// Reads values without proofs. Answered by [`Response::Values`]; without keys at once, and
    /// without a confirmation that this coordinator still leads.
    ReadValues {
        /// At most `MAX_CHECK_KEYS` keys, ascending.
        keys: Vec<Key>,
        /// That of a live block or proposal, or a recent committed one; `None` selects the latest.
        version: Option<StateVersion>,
    },
    /// Answered by [`Response::Records`].
    GetRecords {
        /// At most `MAX_QUERY_KEYS` keys.
        keys: Vec<Key>,
        /// A retained committed height; `None` selects the latest.
        height: Option<u64>,
    },
}

/// The successful answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// The result of a block.
    Result(BlockResult),
    /// The number of proposals dropped.
    Abandoned(usize),
    /// Where runs should go.
    Placement(Placement),
    /// The request has no result.
    Accepted,
    /// The coordinator's view of the cluster.
    Status(ClusterStatus),
    /// Values without proofs.
    Values {
        /// The version that was read.
        version: StateVersion,
        /// Their concatenation is in request order.
        values: Vec<ValueList>,
    },
    /// Records at a committed version.
    Records {
        /// The header whose `state_root` the proofs lead to.
        header: Header,
        /// The records, in request order.
        records: Vec<Record>,
    },
}

/// The output of a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockResult {
    /// Version, hash and roots.
    pub header: Header,
    /// One status byte for each transaction; `None` once the height leaves the receipt window.
    pub receipts: Option<Bytes>,
    /// The rules of the chain up to this block.
    pub rules: RulesDigest,
}

impl BlockResult {
    /// Returns the hash that covers the header and the rules.
    pub fn compute_header_hash(&self) -> Hash {
        self.header.compute_hash(&self.rules)
    }
}

/// A key's value with its inclusion or exclusion proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The key.
    pub key: Key,
    /// The value; empty if absent.
    pub value: Bytes,
    /// The proof.
    pub proof: kiroa_trie::Proof,
}

/// A coordinator's view of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Whether this coordinator leads the cluster.
    pub is_active: bool,
    /// The epoch that it leads or last saw.
    pub epoch: u64,
    /// The last committed header that it knows.
    pub committed: Header,
    /// The rules of the chain up to `committed`.
    pub rules: RulesDigest,
    /// Why it cannot take blocks or pending ones make no progress; `None` if it can.
    pub problem: Option<ApiError>,
    /// The shards that receive work.
    pub usable_shards: Vec<u16>,
    /// Every replica.
    pub replicas: Vec<ReplicaSummary>,
    /// The membership of each partition.
    pub partitions: Vec<PartitionSummary>,
    /// The shards and coordinators whose committed version an election or admission waits for.
    pub awaited_nodes: Vec<NodeId>,
}

impl ClusterStatus {
    /// Returns the header hash of `committed`.
    pub fn compute_header_hash(&self) -> Hash {
        self.committed.compute_hash(&self.rules)
    }

    /// Returns whether a client may send blocks to this coordinator. `problem` does not count: a
    /// stalled block can depend on its resubmission, and a halted cluster still returns results.
    pub fn is_accepting_submissions(&self) -> bool {
        self.is_active
    }

    /// Returns whether blocks can be taken, all `shard_count` shards are usable and every partition
    /// has reached its target.
    pub fn is_healthy(&self, shard_count: u16) -> bool {
        self.problem.is_none()
            && self.usable_shards.len() == usize::from(shard_count)
            && self.partitions.iter().all(|it| it.is_target_reached)
    }
}

/// What a coordinator knows about the membership of a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionSummary {
    /// The leader's current record, or on a standby the latest that a responsive replica reports.
    pub record: MembershipRecord,
    /// Whether this coordinator leads, and `record` is durable.
    pub is_durable: bool,
    /// Whether `record` is also final, its members are exactly the target of its
    /// `config_revision`, and each has the standing [`Standing::Voting`].
    pub is_target_reached: bool,
}

/// The part that a replica has in its partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It is reading its disk or the genesis.
    Loading,
    /// It has no state, and needs a snapshot from a peer.
    Empty,
    /// It has state, but the disk may be an old copy. It neither votes nor answers reads.
    Unverified,
    /// It is verified, and a voter in the current record and in the one on its disk.
    Voting,
    /// It is verified and receives blocks, but does not vote, or is too far behind to be relied on.
    Learner,
    /// It is configured as a spare, and is in no record.
    Spare,
    /// The operator has removed it, and the current record does not name it.
    Removed,
}

/// What a coordinator knows about a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    /// The replica.
    pub node: NodeId,
    /// `None` if it does not answer, or is a voter whose disk hangs.
    pub standing: Option<Standing>,
    /// The highest height that it reported as durable.
    pub durable_height: u64,
    /// Damage in its files that is not repaired yet.
    pub damage: Option<String>,
}

/// The reason that a request failed. A failed submission may still commit later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(
    missing_docs,
    reason = "the error messages document the variants and fields"
)]
pub enum ApiError {
    #[error("this coordinator is not active")]
    NotActive,
    #[error("no shard is usable")]
    NoUsableShard,
    #[error(
        "no reachable shard has rules version {rules_version}, which height {height} needs; upgrade the shards"
    )]
    RulesUnavailable { height: u64, rules_version: u32 },
    #[error("block {height} makes no progress: {detail}")]
    Stalled {
        height: u64,
        detail: String,
        /// Whether the block lacks a preloaded batch, so that only a resubmission completes it.
        is_batch_missing: bool,
    },
    #[error("partition {partition} has no quorum: {detail}")]
    PartitionUnavailable { partition: u16, detail: String },
    #[error(
        "{node} is at height {height}, but height {committed_height} is committed; start the replicas that have that block, or run `kiroa recover` (see docs/operations.md)"
    )]
    StalePartition {
        node: NodeId,
        height: u64,
        committed_height: u64,
    },
    #[error("the limit of {limit} pending {unit} is reached")]
    Busy { unit: String, limit: usize },
    #[error("the request did not finish within the coordinator's timeout")]
    Timeout,
    #[error("height gap: the next block must have height {expected_height}, not {height}")]
    HeightGap { expected_height: u64, height: u64 },
    #[error(
        "conflicting block at height {height}: {submitted} was submitted, but {existing} is final"
    )]
    ConflictingBlock {
        height: u64,
        existing: Hash,
        submitted: Hash,
    },
    #[error(
        "the cluster has committed height {committed_height}, but the client saw height {acknowledged_height} committed; its state was lost or restored from an old copy"
    )]
    BehindClient {
        committed_height: u64,
        acknowledged_height: u64,
    },
    #[error(
        "the client follows history {expected}, but found history {actual}: a recovery or restore separates them, and may have given up blocks. Install the current cluster.toml on both sides, compare your stored blocks with the cluster's, and open a new client (see \"Histories\" in docs/api.md)"
    )]
    OtherHistory {
        expected: HistoryId,
        actual: HistoryId,
    },
    #[error(
        "version {version} {}",
        match has_final_rival {
            true => "can never commit, because a rival is final at its height",
            false => "is not a live proposal or the final block at its height; submit the block again",
        }
    )]
    UnknownVersion {
        version: StateVersion,
        #[serde(default)]
        has_final_rival: bool,
    },
    #[error("the proposal was abandoned, or a rival was finalized")]
    Abandoned,
    #[error("shard {shard} cannot provide preloaded batch {digest}; submit the whole block")]
    BatchUnavailable { shard: u16, digest: Hash },
    #[error("no sender supplied a run of height {height} to shard {shard}; submit the block again")]
    RunUnavailable { height: u64, shard: u16 },
    #[error("height {height} is not committed; the committed height is {committed_height}")]
    NotCommitted { height: u64, committed_height: u64 },
    #[error(
        "height {height} is no longer retained; replicas keep only recent heights, and none below that of a restore, an import or a join"
    )]
    NotRetained { height: u64 },
    #[error("the cluster takes no block above height {halt_height}, its coordinator.halt_height")]
    Halted { halt_height: u64 },
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error("commits are stopped because results disagree at height {height}: {detail}")]
    Divergence { height: u64, detail: String },
}

impl ApiError {
    /// Returns whether the same request can succeed later without an operator, possibly on another
    /// coordinator. After a failed submission, resubmit from the lowest unacknowledged height.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NotActive
                | Self::NoUsableShard
                | Self::RulesUnavailable { .. }
                | Self::Stalled { .. }
                | Self::PartitionUnavailable { .. }
                | Self::Busy { .. }
                | Self::Timeout
                | Self::RunUnavailable { .. }
        )
    }
}
