//! The error type of the crate.

use std::io;

use kiroa_trie::StoreError;
use kiroa_types::{HistoryId, RulesMismatch};
use rustix::io::Errno;

/// The reason that a storage call failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system refused an operation. The node must stop.
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        /// The failed operation.
        operation: &'static str,
        /// The file or directory.
        path: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Another process uses the directory.
    #[error("data directory {path} is locked by another process")]
    Locked {
        /// The directory.
        path: String,
    },
    /// The directory belongs to another cluster, node, configuration or genesis. It is unchanged.
    #[error("data directory {path} has {field} {found}, but the configuration has {expected}")]
    Foreign {
        /// The directory.
        path: String,
        /// The first field of the identity that differs.
        field: &'static str,
        /// The configured value.
        expected: String,
        /// The stored value.
        found: String,
    },
    /// The directory holds a block of other rules than this program's. It is unchanged.
    #[error(
        "in data directory {path}, {mismatch}; start this node with a program that has the chain's rules"
    )]
    Rules {
        /// The directory.
        path: String,
        /// The heights and versions.
        mismatch: Box<RulesMismatch>,
    },
    /// The directory's state belongs to another history. It is unchanged.
    #[error(
        "data directory {path} belongs to history {found}, but cluster.toml has history {expected}. \
         Install the cluster.toml of the latest recovery on this host. If this is that file, the \
         replica did not take part in the recovery: move its data directory away, and it will copy \
         a peer's state"
    )]
    OtherHistory {
        /// The directory.
        path: String,
        /// The configured id.
        expected: HistoryId,
        /// The stored id.
        found: HistoryId,
    },
    /// A file is intact, but has a format version that this build cannot read.
    #[error("{path} has format version {found}, but this build reads version {expected}")]
    UnsupportedVersion {
        /// The file.
        path: String,
        /// The version that this build reads.
        expected: u32,
        /// The stored version.
        found: u32,
    },
    /// Stored data is missing or corrupt. See [`quarantine_damaged_files`](crate::quarantine_damaged_files).
    #[error("{path} is damaged: {reason}")]
    Damaged {
        /// The file or directory.
        path: String,
        /// The failed check.
        reason: String,
    },
    /// The directory cannot be marked for bootstrap, or its genesis cannot be loaded.
    #[error("cannot bootstrap {path}: {reason}")]
    Bootstrap {
        /// The directory.
        path: String,
        /// The cause.
        reason: String,
        /// Whether the cause is the content of the base snapshot. The directory is then unchanged,
        /// and [`open_without_base`](crate::open_without_base) can copy a peer's state.
        is_snapshot_invalid: bool,
    },
    /// An entry does not continue the log. Nothing of its batch was written.
    #[error("invalid log entry: {0}")]
    InvalidEntry(String),
    /// Transferred state failed verification. The receiver has restarted the transfer.
    #[error("transferred state is invalid: {0}")]
    InvalidTransfer(String),
    /// An export needs old values that neither a checkpoint nor the block of this height has.
    #[error(
        "block {0} was logged by release 0.1.0, which kept no old values, and the checkpoint includes it; \
         the lowest height that this partition can export is {0}"
    )]
    IrreversibleBlock(u64),
    /// An earlier write or fsync failed, or a transfer replaced the handle's files.
    #[error("storage in {path} is closed: {cause}")]
    Closed {
        /// The directory.
        path: String,
        /// The first failure, or the other reason.
        cause: String,
    },
    /// The store refused an operation.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl StorageError {
    /// Returns whether stored data is missing or corrupt.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. })
    }

    /// Returns whether stored data is damaged, or the device failed to read it. The replica can
    /// then continue by quarantining its files and copying a peer's state.
    pub fn is_unreadable(&self) -> bool {
        if let Self::Store(StoreError::Unreadable { .. }) = self {
            return true;
        }
        let Self::Io {
            operation, cause, ..
        } = self
        else {
            return self.is_damage();
        };
        // These mean that the file's metadata is unreadable; other causes concern the process.
        let is_device_error = matches!(
            Errno::from_io_error(cause),
            Some(Errno::IO | Errno::UCLEAN | Errno::BADMSG)
        );
        *operation == "read" || (matches!(*operation, "open" | "inspect") && is_device_error)
    }
}

pub(crate) type Result<T, E = StorageError> = std::result::Result<T, E>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn device_error_at_the_opening_of_a_file_makes_it_unreadable() {
        for (operation, errno, expected) in [
            ("open", Errno::IO, true),
            ("inspect", Errno::UCLEAN, true),
            ("open", Errno::MFILE, false),
            ("open", Errno::ACCESS, false),
            ("sync", Errno::IO, false),
        ] {
            let (path, cause) = (String::new(), errno.into());
            let error = StorageError::Io {
                operation,
                path,
                cause,
            };
            assert_eq!(error.is_unreadable(), expected, "{error}");
        }
    }
}
