//! Messages that belong to one attempt. They are reachable only through the [`Fence`](crate::Fence).

use bytes::Bytes;
use kiroa_types::{Hash, KeyList, Run, StateVersion, UpdateList, ValueList};
use serde::{Deserialize, Serialize};

use crate::Assignment;

/// The content of an [`Envelope`](crate::Envelope).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Coordinator to shard: the slices and their hosts, again whenever a backup is added.
    Assign(Assignment),
    /// Shard to coordinator: the access summary of a slice, in the planner's encoding.
    Summary {
        /// Index of the slice.
        slice: u16,
        /// The encoded summary.
        summary: Bytes,
        /// The size of the slice's run, of which the coordinator has only the sender's claim.
        run_bytes: u32,
    },
    /// Shard to coordinator: a slice's signatures are verified. The time shows the shard's health.
    Verified {
        /// Index of the slice.
        slice: u16,
        /// The shard's latest time to verify one transaction on all its cores; 0 if unknown.
        transaction_nanoseconds: u32,
    },
    /// Coordinator to shard: the execution program of a slice, in the planner's encoding.
    Program {
        /// Index of the slice.
        slice: u16,
        /// The encoded program.
        program: Bytes,
    },
    /// Shard to coordinator: the shard cannot finish a slice in this attempt.
    Failed {
        /// Index of the slice.
        slice: u16,
        /// The cause.
        failure: SliceFailure,
    },
    /// Shard to replica: a read at the attempt's `read_version`.
    ReadRequest {
        /// Identifies the request within the attempt.
        id: ReadId,
        /// The version to read, which may be an ancestor of the session's base version.
        version: StateVersion,
        /// Keys of the replica's partition.
        keys: KeyList,
    },
    /// Shard to replica: a [`Self::ReadRequest`] for the first keys of an earlier
    /// [`Message::StoreKeys`](crate::Message::StoreKeys). Unless it is refused, the slice's output
    /// may refer to all of those keys by index.
    StoredReadRequest {
        /// Identifies the request within the attempt.
        id: ReadId,
        /// The version to read.
        version: StateVersion,
        /// Digest of the stored keys.
        digest: Hash,
        /// The number of keys to read, which may be 0.
        read_count: u32,
    },
    /// Replica to shard: the values at the requested version, in request order.
    ReadReply {
        /// The request's identifier.
        id: ReadId,
        /// The request's version.
        version: StateVersion,
        /// The values, or the reason for refusal.
        values: Result<ValueList, ReadRefusal>,
    },
    /// Shard to shard: all that one round of `source` passes to `destination`.
    Dependency {
        /// Index of the producing slice.
        source: u16,
        /// Index of the consuming slice.
        destination: u16,
        /// The producing round.
        round: u8,
        /// Values, credits and relocated transactions, in the shard's encoding.
        payload: Bytes,
    },
    /// Shard to every replica of a partition: a slice's output, even if it is empty. Several
    /// shards may send the same slice's output; the copies must unpack to equal contributions.
    Output(crate::PackedContribution),
    /// Replaces [`Self::Assign`] from protocol 7 on, if the coordinator has derived summaries from
    /// [`Message::BatchSummary`](crate::Message::BatchSummary).
    AssignSummarized {
        /// The assignment.
        assignment: Assignment,
        /// The slices whose first host sends no summary.
        summarized_slices: Vec<u16>,
    },
    /// Replaces [`Self::ReadRequest`] from protocol 7 on, for a replica that has sent a
    /// [`Message::KeySubscription`](crate::Message::KeySubscription).
    PagedReadRequest {
        /// Identifies the request within the attempt.
        id: ReadId,
        /// The version to read.
        version: StateVersion,
        /// The keys whose values the reply has.
        keys: KeyList,
        /// The keys that the slice only credits. They only fill a cache.
        credited_keys: KeyList,
    },
    /// Shard to shard, from protocol 7 on: a step in which other hosts verify a part of a slice.
    Verification {
        /// Index of the slice.
        slice: u16,
        /// The step.
        step: crate::VerificationStep,
    },
}

/// A run outside any session. The shard derives its digest and verifies its signatures, which needs
/// no state. It executes only when an admitted assignment names that digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRun {
    /// Height of the block. The shard drops the run once that height is committed.
    pub height: u64,
    /// The content.
    pub run: Run,
}

/// The reason that a shard gives up a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SliceFailure {
    /// The shard does not hold the run, and the assignment does not let it wait.
    RunMissing,
    /// An assignment, program, read reply or dependency message is inconsistent with the slice.
    InvalidInput,
    /// The shard has another build or other rules than the attempt.
    OtherBuild,
    /// Two hosts of a slice sent different messages, so the attempt must not commit.
    Divergence,
    /// The serial executor lacks a block between the attempt's read version and its base, because
    /// it restarted or another attempt committed that block.
    ChainBroken,
    /// The assignment names a shard that is not yet in this one's `cluster.toml`.
    UnknownShard,
    /// The runtime has panicked on a transaction of the block. It needs protocol 7.
    RuntimePanic,
}

/// Identifies a read within an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadId {
    /// Index of the reading slice.
    pub slice: u16,
    /// Distinguishes a repeated request to the same replica from a duplicate of the first.
    pub retry: u8,
}

impl ReadId {
    /// The `retry` of a request that reads nothing, and only asks a replica to retain stored keys.
    pub const RETENTION: u8 = u8::MAX;
}

/// The reason that a replica does not answer a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReadRefusal {
    /// The replica is loading or catching up.
    #[error("the replica is not caught up")]
    NotCaughtUp,
    /// The version was pruned, is on another lineage, or is not the attempt's `read_version`.
    #[error("the version is not retained")]
    VersionUnavailable,
    /// Too many reads are parked or running.
    #[error("too many reads are pending")]
    Overloaded,
    /// A key belongs to another partition.
    #[error("a key belongs to another partition")]
    ForeignKey,
    /// The replica never got the stored keys, or has evicted them.
    #[error("the stored keys are unknown")]
    UnknownKeys,
}

/// Which of a slice's updates a [`Contribution`] has. A slice sends either the first or both others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OutputPart {
    /// All of them.
    #[default]
    Whole,
    /// Those that no reply of the serial executor can change. They leave while it executes.
    Early,
    /// The others, with the receipts.
    Remainder,
}

/// One slice's output for one partition, or a part of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contribution {
    /// Index of the slice.
    pub slice: u16,
    /// The part of its output.
    pub part: OutputPart,
    /// Final values and unconsumed credits for keys of the partition.
    pub updates: UpdateList,
    /// Runs of status bytes, each with the block index of its first transaction. The runs of all
    /// slices cover the block exactly once. Empty except for [`RECEIPT_PARTITION`](crate::RECEIPT_PARTITION).
    pub receipts: Vec<(u32, Bytes)>,
}

impl Body {
    /// Returns the metric label of the message kind.
    pub fn get_kind(&self) -> &'static str {
        self.describe_identity().0
    }

    /// Returns the kind and the indexes that two messages of one sender and attempt share only if
    /// one repeats the other.
    pub(crate) fn describe_identity(&self) -> (&'static str, [u16; 3]) {
        match self {
            Self::Assign(assignment) | Self::AssignSummarized { assignment, .. } => {
                ("assign", [0, 0, assignment.backups.len() as u16])
            }
            Self::Verification { slice, step } => {
                let (kind, index) = step.describe_identity();
                (kind, [*slice, 0, index])
            }
            Self::Verified { slice, .. } => ("verified", [*slice, 0, 0]),
            Self::Summary { slice, .. } => ("summary", [*slice, 0, 0]),
            Self::Program { slice, .. } => ("program", [*slice, 0, 0]),
            Self::Failed { slice, .. } => ("failed", [*slice, 0, 0]),
            Self::ReadRequest { id, .. }
            | Self::PagedReadRequest { id, .. }
            | Self::StoredReadRequest { id, .. } => {
                ("read_request", [id.slice, 0, id.retry.into()])
            }
            Self::ReadReply { id, .. } => ("read_reply", [id.slice, 0, id.retry.into()]),
            Self::Dependency {
                source,
                destination,
                round,
                ..
            } => ("dependency", [*source, *destination, (*round).into()]),
            Self::Output(contribution) => {
                ("output", [contribution.slice, 0, contribution.part as u16])
            }
        }
    }

    /// Returns the approximate encoded size.
    pub(crate) fn estimate_bytes(&self) -> usize {
        match self {
            Self::Assign(assignment) | Self::AssignSummarized { assignment, .. } => {
                size_of_val(&assignment.placements[..]) + size_of_val(&assignment.backups[..])
            }
            Self::Summary { summary: bytes, .. }
            | Self::Program { program: bytes, .. }
            | Self::Dependency { payload: bytes, .. } => bytes.len(),
            Self::Failed { .. } | Self::Verified { .. } | Self::StoredReadRequest { .. } => 0,
            Self::Verification { step, .. } => step.estimate_bytes(),
            Self::ReadRequest { keys, .. } => keys.as_bytes().len(),
            Self::PagedReadRequest {
                keys,
                credited_keys,
                ..
            } => keys.as_bytes().len() + credited_keys.as_bytes().len(),
            Self::ReadReply { values, .. } => {
                values.as_ref().map_or(0, |values| values.as_bytes().len())
            }
            Self::Output(output) => {
                output.updates.len()
                    + output
                        .receipts
                        .iter()
                        .map(|(_, run)| run.len() + 4)
                        .sum::<usize>()
            }
        }
    }
}
