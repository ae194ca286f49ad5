//! Messages that are fenced by epoch instead of by attempt.
//!
//! Heartbeats and statuses are cumulative: each replaces all earlier ones from its sender, so the
//! loss of one costs at most a heartbeat interval.

use std::time::Duration;

use bytes::Bytes;
use kiroa_types::{
    AttemptId, BuildId, Hash, Header, KeyList, MembershipRecord, Rules, SessionId, StateVersion,
    SubtreeRoot, ValueList,
};
use serde::{Deserialize, Serialize};

use crate::{BlockRun, Envelope, PartitionReplicas, ReadRefusal, ShardStatus, Tag};

/// The partition that stores receipts.
pub const RECEIPT_PARTITION: u16 = 0;

/// Number of committed headers that replicas and coordinators keep in memory. A replica's log is
/// never more than `MAX_LIVE_SESSIONS` blocks ahead of its own committed header, so this many
/// headers bridge the watermarks of any two current replicas.
pub const RECENT_HEADER_COUNT: usize = 2 * kiroa_types::limits::MAX_LIVE_SESSIONS;

/// A replica reports its coordinator as silent after running for this long without a heartbeat.
pub const LEADER_LEASE: Duration = Duration::from_millis(300);

/// A leader whose messages take longer is slow whatever its load.
pub const SLOW_LEADER_LATENCY: Duration = Duration::from_millis(125);

/// A [`Message::DiskProgress`] shows for this long that the replica's disk advances.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

/// Maximum length of [`ReplicaStatus::missing_slices`].
pub const MAX_MISSING_SLICE_REPORTS: usize = 4;

/// Everything that one node sends to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "the largest variant is a frequent one"
)]
pub enum Message {
    /// A message of one attempt.
    Session(Envelope),
    /// Coordinator to shard, before each assignment and periodically.
    ShardHeartbeat {
        /// The live attempts.
        live_attempts: LiveAttempts,
        /// The replicas of each partition. They replace the shard's if `live_attempts` do.
        partitions: Vec<PartitionReplicas>,
        /// Whether the shard must answer with a [`ShardStatus`].
        is_status_requested: bool,
    },
    /// Shard to coordinator.
    ShardStatus(ShardStatus),
    /// Coordinator to replica, on every change and periodically.
    ReplicaHeartbeat(ReplicaHeartbeat),
    /// Replica to coordinator.
    ReplicaStatus(Box<ReplicaStatus>),
    /// Coordinator to replica: a query about committed data.
    Query {
        /// Unique across coordinator restarts.
        id: HeartbeatId,
        /// The question.
        query: Query,
    },
    /// Replica to coordinator.
    QueryReply {
        /// The query's identifier.
        id: HeartbeatId,
        /// The answer, or the reason for refusal.
        answer: Result<QueryAnswer, ReadRefusal>,
    },
    /// Between replicas of one partition, in the state service's encoding.
    CatchUp(Bytes),
    /// Coordinator to shard, before or after the assignment that names the run.
    Run(BlockRun),
    /// Shard to replica: the keys of a preloaded batch in the replica's partition, for a
    /// [`Body::StoredReadRequest`](crate::Body::StoredReadRequest). It only fills a cache.
    StoreKeys(KeyList),
    /// Coordinator to shard, from there to the replicas, and back the same way.
    PathProbe(crate::PathProbe),
    /// Coordinator to shard or coordinator, in each epoch and before an admission without a
    /// verified majority.
    HeightRequest(HeartbeatId),
    /// Answers a [`Message::HeightRequest`].
    HeightReport {
        /// The request's identifier.
        id: HeartbeatId,
        /// The highest epoch that the sender has seen.
        epoch: u64,
        /// The [`LiveAttempts::revision`] that a shard has of that epoch.
        revision: u64,
        /// The last version that the sender knows to be committed.
        committed: StateVersion,
        /// The first commit that an earlier process of a coordinator has stored.
        stored_commit: Option<StateVersion>,
    },
    /// Replica to shard: whether it needs [`Message::OpenKeys`], because its records are on disk.
    KeySubscription {
        /// It holds until the next such message, or until the shard restarts.
        is_subscribed: bool,
    },
    /// Shard to a subscribed replica: keys that a block may change. It only fills a cache, so it
    /// belongs to no attempt and has no reply.
    OpenKeys {
        /// Height of the block.
        height: u64,
        /// Keys of the replica's partition.
        keys: KeyList,
    },
    /// Between paged replicas of one partition: buckets that the sender has read from its disk. It
    /// only fills a cache, and the receiver checks each against its own hash tree.
    OpenBuckets {
        /// Height of the block that needs them; `u64::MAX` if it is not ordered yet.
        height: u64,
        /// In the store's encoding.
        buckets: Bytes,
    },
    /// Replica to its leader, and to the shards whose reads wait for its disk: blocks have read from
    /// that disk since the last such message. From protocol 7 on.
    DiskProgress,
    /// Between a coordinator and a replica, from protocol 7 on. The replica stores it.
    Divergence(kiroa_types::Divergence),
    /// Replaces [`Message::ReplicaStatus`] once the replica has stored a divergence, so that no
    /// coordinator counts the status without it.
    DivergentStatus(kiroa_types::Divergence, Box<ReplicaStatus>),
    /// Active coordinator to a shard that has reported other rules for a committed block, from
    /// protocol 7 on. The shard stores nothing, so only this tells it to exit.
    ChainRules {
        /// The sender's schedule.
        rules: Rules,
        /// The sender's commit watermark.
        committed_height: u64,
    },
    /// Shard to its leader, from protocol 7 on: it has preloaded batches, but no forecast of the epoch.
    ForecastRequest,
    /// Leader to a shard that has sent a [`Message::ForecastRequest`], on each change and periodically.
    ChainForecast(crate::ChainForecast),
    /// Shard to its leader, from protocol 7 on: its last [`Input::StolenTime`](crate::Input::StolenTime).
    StolenTime {
        /// In percent of the time for which its cores ran.
        percent: u16,
    },
    /// Shard to its leader, for the seed of a [`Message::ChainForecast`]. It only fills a cache.
    BatchSummary(crate::BatchSummary),
    /// Shard to replica, from protocol 7 on: a read for a preloaded batch. It may get no reply.
    EarlyRead {
        /// The batch, and where to read.
        id: crate::EarlyReadId,
        /// The keys.
        keys: crate::EarlyReadKeys,
    },
    /// Answers a [`Message::EarlyRead`].
    EarlyValues {
        /// The request's identifier.
        id: crate::EarlyReadId,
        /// The values, in request order.
        values: ValueList,
    },
    /// Shard to the expected serial executor, from protocol 7 on: what a preloaded batch determines of
    /// its request. It only fills a cache.
    StoreTemplate {
        /// Digest of the batch.
        batch_digest: Hash,
        /// In the shard's encoding.
        template: Bytes,
    },
    /// Answers a [`Message::StoreTemplate`], and follows its eviction. It is advice: a request that
    /// names a missing template costs a round trip.
    TemplateStatus {
        /// Digest of the batch.
        batch_digest: Hash,
        /// Digest of the template.
        digest: Hash,
        /// Whether the sender has the template.
        is_stored: bool,
    },
    /// Between coordinators, from protocol 7 on.
    Handover(crate::HandoverMessage),
}

impl From<Envelope> for Message {
    fn from(envelope: Envelope) -> Self {
        Self::Session(envelope)
    }
}

impl Message {
    /// Returns whether the message is sent in every round, and asks for a status.
    pub(crate) fn is_poll(&self) -> bool {
        let Self::ReplicaHeartbeat(heartbeat) = self else {
            return false;
        };
        match &heartbeat.phase {
            Phase::Probe { .. } => true,
            Phase::Elect { .. } | Phase::Retire => false,
            Phase::Lead(leadership) => leadership.is_status_requested,
        }
    }

    /// Returns whether a block may wait for the message. Only then is a copy worth its cost.
    pub(crate) fn is_urgent(&self) -> bool {
        match self {
            Self::Session(envelope) => envelope.is_urgent(),
            Self::ShardHeartbeat { live_attempts, .. } => !live_attempts.attempts.is_empty(),
            Self::ReplicaHeartbeat(ReplicaHeartbeat {
                phase: Phase::Lead(leadership),
                ..
            }) if leadership.live_attempts.attempts.is_empty() => false,
            Self::DiskProgress | Self::ForecastRequest | Self::ChainForecast(_) => false,
            Self::StolenTime { .. } => false,
            Self::BatchSummary(_) | Self::EarlyRead { .. } | Self::EarlyValues { .. } => false,
            Self::StoreTemplate { .. } | Self::TemplateStatus { .. } => false,
            _ => !self.is_poll(),
        }
    }

    /// Returns whether no receiver needs the message any more: its attempt has left `live_attempts`, or
    /// it is a run of a committed block.
    pub fn is_obsolete(&self, live_attempts: &LiveAttempts) -> bool {
        match self {
            Self::Session(envelope) => envelope.is_obsolete(live_attempts),
            Self::Run(run) => run.height <= live_attempts.committed_height,
            _ => false,
        }
    }

    /// Returns whether the message can answer a poll, and the answer to the next one replaces it.
    pub(crate) fn is_poll_reply(&self) -> bool {
        matches!(self, Self::ReplicaStatus(status) | Self::DivergentStatus(_, status)
            if status.versions.iter().all(|report| report.receipts.is_none()))
    }

    /// Returns the approximate encoded size.
    pub fn estimate_bytes(&self) -> usize {
        const FIXED_BYTES: usize = 256;
        FIXED_BYTES
            + match self {
                Self::Session(envelope) => envelope.estimate_bytes(),
                Self::BatchSummary(batch) => batch.summary.len(),
                Self::EarlyRead { keys, .. } => keys.count_bytes(),
                Self::EarlyValues { values, .. } => values.as_bytes().len(),
                Self::PathProbe(probe) => probe.padding.len(),
                Self::CatchUp(bytes) | Self::OpenBuckets { buckets: bytes, .. } => bytes.len(),
                Self::StoreKeys(keys) | Self::OpenKeys { keys, .. } => keys.as_bytes().len(),
                Self::StoreTemplate { template, .. } => template.len(),
                Self::Run(block_run) => block_run.run.count_bytes(),
                Self::ReplicaStatus(status) | Self::DivergentStatus(_, status) => status
                    .versions
                    .iter()
                    .flat_map(|report| &report.receipts)
                    .map(Bytes::len)
                    .sum(),
                Self::Query {
                    query: Query::Values { keys, .. } | Query::Records { keys, .. },
                    ..
                } => keys.as_bytes().len(),
                Self::QueryReply {
                    answer: Ok(QueryAnswer::Values(values)),
                    ..
                } => values.as_bytes().len(),
                Self::QueryReply {
                    answer: Ok(QueryAnswer::Records { values, proofs, .. }),
                    ..
                } => values.as_bytes().len() + proofs.len(),
                Self::QueryReply {
                    answer:
                        Ok(QueryAnswer::Result {
                            receipts: Some(receipts),
                            ..
                        }),
                    ..
                } => receipts.len(),
                _ => 0,
            }
    }
}

/// The attempts that the active coordinator currently runs. It is the only input of the fence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveAttempts {
    /// The coordinator's epoch. See [`get_epoch_owner`](crate::get_epoch_owner).
    pub epoch: u64,
    /// Increases with each change within the epoch.
    pub revision: u64,
    /// The commit watermark.
    pub committed_height: u64,
    /// The lineage of the version at `committed_height`.
    pub committed_lineage: Hash,
    /// Every attempt of this epoch with a lower sequence is in `attempts` or `unlisted`, or is retired.
    pub next_sequence: u64,
    /// At most one attempt for each session, parents before children.
    pub attempts: Vec<LiveAttempt>,
    /// The ascending sequences of further live attempts, in which the receiving shard has no part
    /// yet. Their messages count as early.
    pub unlisted: Vec<u64>,
}

impl LiveAttempts {
    /// Returns the version at the commit watermark.
    pub fn get_committed_version(&self) -> StateVersion {
        StateVersion {
            height: self.committed_height,
            lineage: self.committed_lineage,
        }
    }
}

/// An attempt that is neither retired nor committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveAttempt {
    /// The block and its base version.
    pub session: SessionId,
    /// The plan.
    pub attempt: AttemptId,
    /// The build of every shard that executes a slice.
    pub build: BuildId,
    /// The runtime's rules version at the block's height.
    pub rules_version: u32,
    /// The version at which the slices read: the base version or an ancestor of it.
    pub read_version: StateVersion,
    /// The identifier of its [chain](crate::ChainAssignment), if it has one.
    pub chain_id: Option<u64>,
    /// Number of slices, and thus of contributions that each replica awaits.
    pub slice_count: u16,
    /// Number of transactions in the block.
    pub transaction_count: u32,
    /// Whether consensus finalized the block. Only then may it be logged. A later revision can set it
    /// for the same attempt.
    pub is_final: bool,
}

impl LiveAttempt {
    /// Returns the label of this attempt's messages and jobs.
    pub fn get_tag(&self) -> Tag {
        Tag {
            session: self.session,
            attempt: self.attempt,
        }
    }
}

/// Identifies a heartbeat or query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HeartbeatId {
    /// Random for each start of a coordinator.
    pub incarnation: u64,
    /// Increases within the incarnation, and follows the coordinator's clock in nanoseconds.
    pub sequence: u64,
}

/// What a coordinator asks of a replica. The replica answers with a [`ReplicaStatus`], also when it
/// rejects the epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaHeartbeat {
    /// Echoed in the status.
    pub id: HeartbeatId,
    /// The request.
    pub phase: Phase,
    /// How long the coordinator's exchanges with the shards and replicas currently take. It is zero
    /// if its load explains that.
    pub latency: Duration,
}

/// The step that a coordinator has reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "the largest variant is the most frequent one"
)]
pub enum Phase {
    /// Report only; change nothing.
    Probe {
        /// The standby's watermark. Its headers must have no gap, because a replica that loses
        /// power may need them again.
        committed_height: u64,
    },
    /// Durably promise to reject lower epochs, finish pending log writes, then report.
    Elect {
        /// The epoch to promise.
        epoch: u64,
    },
    /// Follow the epoch of the live attempts, promising it first if necessary.
    Lead(Leadership),
    /// Exit permanently: a split has replaced the replica's layout, and its children no longer need
    /// it. No later epoch can change that.
    Retire,
}

/// The state of an elected coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    /// The last version that this epoch adopted from earlier ones. A replica whose `log_epoch` is
    /// lower makes its log end at `start` (or at a later committed version), and only then records
    /// the new `log_epoch`. It removes only records that conflict with that lineage or its
    /// outcomes, or lie above `start`.
    pub start: StateVersion,
    /// The `log_epoch` of the best log that the election found in the recipient's partition. A log
    /// with a lower one may hold a version up to `start` with another build's outcome.
    pub best_log_epoch: u64,
    /// The build of each uncommitted version up to `start`. A replica logs it before it records
    /// the new `log_epoch`.
    pub adopted_builds: Vec<AdoptedBuild>,
    /// Consecutive committed headers that end at the watermark; never empty. They begin after the
    /// replica's reported watermark if that is recent.
    pub headers: Vec<Header>,
    /// The root of the recipient's partition at each of `headers`, if the coordinator knows it.
    pub committed_roots: Vec<Option<SubtreeRoot>>,
    /// The rules of the leader's program.
    pub rules: Rules,
    /// The current record of the recipient's partition.
    pub record: MembershipRecord,
    /// Whether the operator has removed the recipient, and a record without it is durable. It then
    /// exits permanently.
    pub is_removed: bool,
    /// The incarnation that may become [`VotingStatus::Voting`] once it has synced `start`, the last
    /// of `headers` and `record`.
    pub admitted_incarnation: Option<u64>,
    /// Whether the replica must answer at once. Otherwise it answers when it has progress to report.
    pub is_status_requested: bool,
    /// The next status must have the receipts of this version, and may have those of higher ones.
    pub requested_receipts: Option<StateVersion>,
    /// Whether the heartbeat ends the lease at once, because the coordinator cannot commit.
    pub is_lease_withheld: bool,
    /// The live attempts.
    pub live_attempts: LiveAttempts,
}

/// A build that produced an adopted version in every partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdoptedBuild {
    /// The version.
    pub version: StateVersion,
    /// The build.
    pub build: BuildId,
    /// Its outcome in the recipient's partition, once a replica with at least the
    /// [best log's epoch](Leadership::best_log_epoch) has reported one.
    pub outcome: Option<Outcome>,
}

/// Whether a replica's disk can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VotingStatus {
    /// It is reading its disk or the genesis. The other fields of its status mean nothing.
    Loading,
    /// It has no state, and needs a snapshot from a peer.
    Empty,
    /// It has state, but the disk may be an old copy. It neither votes nor answers reads.
    Unverified,
    /// It is verified: it has forgotten nothing that a commit relies on. It may be a learner.
    Voting,
}

/// A replica's state. All durable fields are read at one moment, after their fsync.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The latest heartbeat that the replica received from the addressed coordinator.
    pub heartbeat: HeartbeatId,
    /// Random for each start of the replica.
    pub incarnation: u64,
    /// Orders the statuses of one incarnation.
    pub sequence: u64,
    /// Whether the replica counts in a majority.
    pub voting_status: VotingStatus,
    /// The highest durably promised epoch.
    pub promised_epoch: u64,
    /// The coordinator incarnation that leads `promised_epoch`, or else the first that obtained the
    /// promise. `None` if this incarnation of the replica read the promise from its disk.
    pub promise_incarnation: Option<u64>,
    /// The latest synced record. `None` without state, and in a peer's copy that has not caught up.
    pub record: Option<MembershipRecord>,
    /// The lower bound on the tolerance in the replica's `cluster.toml`.
    pub min_tolerance: u16,
    /// The epoch and the watermark of the last leader that this incarnation followed, whether or not
    /// it holds that version. Present only while the owner of `promised_epoch` does not lead.
    pub announced_version: Option<(u64, StateVersion)>,
    /// Whether the owner of `promised_epoch` has withheld its lease, or has been silent for
    /// [`LEADER_LEASE`] of the time in which the replica ran.
    pub is_leader_silent: bool,
    /// The [`ReplicaHeartbeat::latency`] of that owner's last heartbeat, or its delay in a queue.
    pub leader_latency: Duration,
    /// Consecutive committed headers that end at the replica's watermark, all of whose blocks it
    /// holds durably. Up to [`RECENT_HEADER_COUNT`] in answer to `Elect`, or if the
    /// watermark is above the leader's; those that a standby lacks; otherwise only the last.
    /// Empty without state.
    pub headers: Vec<Header>,
    /// The partition's root at the replica's watermark.
    pub committed_root: SubtreeRoot,
    /// The rules of the replica's program, which are those of every block that it holds.
    pub rules: Rules,
    /// Every staged version above the replica's watermark, parents before children.
    pub versions: Vec<VersionReport>,
    /// For each of the lowest live attempts whose version is not staged with the attempt's build:
    /// its sequence, and the slices whose contribution is missing. That is no slice while the
    /// replica works on a complete output, and every slice if it dropped the output.
    pub missing_slices: Vec<(u64, Vec<u16>)>,
    /// Damage in the replica's files that is not repaired yet.
    pub damage: Option<String>,
    /// Whether a log write has been running for a second, or the replica has made no progress for
    /// [`PROGRESS_TIMEOUT`] with its load or towards the leader's watermark.
    pub is_stalled: bool,
    /// Whether the replica delays a clean stop until the leader has demoted a voter.
    pub is_demotion_awaited: bool,
    /// The bytes of blocks whose outputs fit the replica's memory, if they all go to its partition.
    pub window_bytes: u64,
    /// The bytes of open buckets that the replica's disk jobs yield in a millisecond; 0 if it has
    /// read too few for a rate.
    pub read_rate: u32,
}

impl ReplicaStatus {
    /// Returns the epoch whose [`Leadership::start`] the log was last durably aligned with.
    pub fn get_log_epoch(&self) -> u64 {
        self.record.as_ref().map_or(0, |record| record.epoch)
    }
}

/// A replica's progress on one uncommitted version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReport {
    /// The session that produced the version.
    pub session: SessionId,
    /// Whether the version and all its ancestors are synced to the log.
    pub is_durable: bool,
    /// Present once the version is hashed.
    pub outcome: Option<Outcome>,
    /// The builds that are known to have produced this output; never empty. If `is_durable`, the
    /// log has each of them.
    pub builds: Vec<BuildId>,
    /// The bytes that `outcome.receipts_root` digests. An incarnation of a coordinator gets them at
    /// most once, with the first `outcome` or before it, and on
    /// [request](Leadership::requested_receipts).
    pub receipts: Option<Bytes>,
}

/// The result of a block in one partition. Every attempt and replica must produce the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The partition's root.
    pub root: SubtreeRoot,
    /// Digest of the canonical write set.
    pub write_set_digest: Hash,
    /// Digest of the block's status bytes in [`RECEIPT_PARTITION`]; of no bytes in the others.
    pub receipts_root: Hash,
}

/// A question about committed data, or about the values of a staged version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Values at a retained or staged version, which may be that of a proposal.
    Values {
        /// The version.
        version: StateVersion,
        /// Keys of the partition.
        keys: KeyList,
    },
    /// Values and proofs at a version that the coordinator knows to be committed.
    Records {
        /// The version.
        version: StateVersion,
        /// Keys of the partition; empty to get only its root.
        keys: KeyList,
    },
    /// The header and receipts of a height at or below the replica's watermark.
    Result {
        /// The height.
        height: u64,
    },
    /// As [`Self::Result`] without the receipts, whose log record can be unreadable.
    Header {
        /// The height.
        height: u64,
    },
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryAnswer {
    /// Answers [`Query::Values`], in request order.
    Values(ValueList),
    /// Answers [`Query::Records`].
    Records {
        /// The partition's root at the version.
        root: SubtreeRoot,
        /// The values, in request order.
        values: ValueList,
        /// The trie's partition-level proofs, in request order, as a postcard-encoded `Vec`.
        proofs: Bytes,
    },
    /// Answers [`Query::Result`], and without receipts [`Query::Header`].
    Result {
        /// The header.
        header: Header,
        /// The status bytes, if the replica still stores them.
        receipts: Option<Bytes>,
    },
}
