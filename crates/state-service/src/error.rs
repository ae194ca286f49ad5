//! The errors that stop a replica, and those that only refuse a request.

use kiroa_protocol::{ForeignRules, ReadRefusal};
use kiroa_storage::{Storage, StorageError};
use kiroa_trie::StoreError;
use kiroa_types::StateVersion;

/// The reason that a replica stops. Every variant is fatal.
#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    /// The data directory is foreign or locked, or a write or fsync failed.
    #[error(transparent)]
    Storage(StorageError),
    /// The memory limit cannot hold the index of the partition.
    #[error(
        "the index of this partition needs {index_bytes} bytes, but storage.memory_bytes leaves the store {limit_bytes}; raise it by at least {}, or use more partitions (see docs/operations.md)",
        // The store gets at least three quarters of an increase.
        (2 * index_bytes - limit_bytes).div_ceil(3) * 4
    )]
    InsufficientMemory {
        /// The store's limit.
        limit_bytes: u64,
        /// The size of the index. With its overlay and cache, a store needs twice as much.
        index_bytes: u64,
    },
    /// The data directory is damaged and the partition has no other voter.
    #[error(
        "{0}; the partition has no other replica, so restore the cluster with `kiroa restore` or `kiroa snapshot import` and resubmit the later blocks (see docs/operations.md)"
    )]
    DamagedWithoutPeer(StorageError),
    /// The cluster committed a block under other rules than this program's.
    #[error("{0}")]
    ForeignRules(#[from] ForeignRules),
    /// Two attempts or two replicas produced different results for one block.
    #[error("results disagree at version {version}: {detail}")]
    Divergence {
        /// The version that the block produces.
        version: StateVersion,
        /// The two results.
        detail: String,
    },
    /// The cluster committed another block than this replica did.
    #[error(
        "this replica committed version {own}, but the cluster has version {other}; its data directory belongs to another history (see docs/operations.md)"
    )]
    ForeignHistory {
        /// The version that this replica committed.
        own: StateVersion,
        /// A version of the cluster that is neither `own` nor its descendant.
        other: StateVersion,
    },
    /// The replica is no longer a member of its partition. The node must not be started again.
    #[error("this replica was removed from its partition; its data directory is no longer needed")]
    Removed,
    /// The store refused an operation on a retained version.
    #[error("the store failed: {0}")]
    Store(#[from] StoreError),
}

impl From<StorageError> for ReplicaError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Store(StoreError::MemoryLimit {
                limit_bytes,
                index_bytes,
            }) => Self::InsufficientMemory {
                limit_bytes,
                index_bytes,
            },
            error => Self::Storage(error),
        }
    }
}

pub(crate) type Result<T = (), E = ReplicaError> = std::result::Result<T, E>;

/// Maps the failure of a read or proof to the reason given to its sender.
pub(crate) fn convert_store_error(error: StoreError) -> ReadRefusal {
    match error {
        StoreError::ForeignKey { .. } => ReadRefusal::ForeignKey,
        // The version exists, so the sender must try another replica or try again.
        StoreError::Unreadable { .. } => ReadRefusal::NotCaughtUp,
        _ => ReadRefusal::VersionUnavailable,
    }
}

/// Starts the repair of the segment that `error` names, and returns whether it names one.
pub(crate) fn report_store_error(storage: &Storage, error: &StoreError) -> bool {
    let StoreError::Unreadable { range, reason } = error else {
        return false;
    };
    storage.report_unreadable(*range, reason);
    true
}

/// A failed disk read loses nothing that is in memory, so the replica refuses and continues.
pub(crate) fn convert_storage_error(error: StorageError) -> ReadRefusal {
    tracing::error!(%error, "cannot read stored data");
    ReadRefusal::NotCaughtUp
}
