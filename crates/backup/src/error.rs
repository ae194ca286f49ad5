//! The error type of the crate.

use kiroa_client::ClientError;
use kiroa_storage::{SnapshotError, StorageError};
use kiroa_types::HistoryId;

use crate::Location;

/// The reason that a backup, or the assembly of a state, fails.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The directory or the S3 server refused an operation, or did not answer.
    #[error("cannot {operation} {path}: {cause}")]
    Store {
        /// The failed operation.
        operation: &'static str,
        /// The object or location.
        path: String,
        /// The store's error.
        cause: String,
    },
    /// An object is missing, truncated or corrupt.
    #[error("{path} is damaged: {reason}")]
    Damaged {
        /// The object or location.
        path: String,
        /// The failed check.
        reason: String,
    },
    /// An object is intact, but of a later release.
    #[error("{path} has backup format {found}, but this build reads format {expected}")]
    UnsupportedVersion {
        /// The object.
        path: String,
        /// The version that this build reads.
        expected: u32,
        /// The stored version.
        found: u32,
    },
    /// An object or a cluster belongs to another history than the rest.
    #[error(
        "{path} belongs to history {found}, but {origin} belongs to history {expected}; each history needs a backup location of its own"
    )]
    Foreign {
        /// The object or cluster.
        path: String,
        /// Its history.
        found: HistoryId,
        /// The object or cluster that was read first.
        origin: String,
        /// Its history.
        expected: HistoryId,
    },
    /// The cluster has committed another block than the backup has, in the same history.
    #[error(
        "the cluster's block of height {0} differs from the backup's; back it up to a new location"
    )]
    Diverged(u64),
    /// Another process writes to the location.
    #[error("another `kiroa backup` is writing to {0}; each process needs a location of its own")]
    Locked(Location),
    /// The lease of a bucket is no longer that of this process. Its owner may have ended.
    #[error("the lock of {0} was removed or replaced")]
    LostLease(Location),
    /// A source does not have the requested state.
    #[error("{0}")]
    NotCovered(String),
    /// A source supplied data that contradicts itself or the trusted header.
    #[error("{0}")]
    Invalid(String),
    /// Every source has failed.
    #[error("cannot get {subject}: {}", causes.join("; "))]
    NoSource {
        /// What was needed.
        subject: String,
        /// The name and error of each source.
        causes: Vec<String>,
    },
    /// The credentials of a bundle do not permit reading the state.
    #[error("{} has only query credentials; get a bundle from `kiroa credentials add NAME --role backup`", .0.display())]
    QueryRole(std::path::PathBuf),
    /// A cluster directory or bundle is unusable.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// A cluster supplied no data, or the assembled state is refused.
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
}

/// The reason of [`BackupError::Damaged`] for an object that the store does not find.
pub(crate) const MISSING_REASON: &str = "it is missing";

impl BackupError {
    pub(crate) fn is_missing_object(&self) -> bool {
        matches!(self, Self::Damaged { reason, .. } if reason == MISSING_REASON)
    }

    /// Returns whether a backup must stop, because no retry can succeed.
    pub fn is_fatal(&self) -> bool {
        matches!(
            self,
            Self::Foreign { .. }
                | Self::Diverged(_)
                | Self::Locked(_)
                | Self::UnsupportedVersion { .. }
        )
    }
}

impl From<StorageError> for BackupError {
    fn from(error: StorageError) -> Self {
        Self::Snapshot(error.into())
    }
}

pub(crate) type Result<T, E = BackupError> = std::result::Result<T, E>;
