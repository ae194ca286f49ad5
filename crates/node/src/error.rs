//! The reasons that a node exits.

use std::{error::Error, io, net::SocketAddr};

use kiroa_config::ConfigError;
use kiroa_state_service::ReplicaError;
use kiroa_storage::StorageError;

use crate::{UnsupportedProtocol, reload::Departure, rules::OutdatedRules};

/// The exit status of a node whose error a restart cannot fix (`EX_CONFIG`).
pub const STARTUP_EXIT_CODE: u8 = 78;
/// The exit status of a node that lacks its port or another resource for now (`EX_TEMPFAIL`).
pub const UNAVAILABLE_EXIT_CODE: u8 = 75;

/// The reason that a node does not start, or stops.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The cluster directory is invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The cluster was created for other transaction rules.
    #[error("cluster.toml names the runtime {expected:?}, but this program contains {actual:?}")]
    WrongRuntime {
        /// The name in `cluster.toml`.
        expected: String,
        /// The name of this node's runtime.
        actual: String,
    },
    /// The cluster uses a protocol version of another release.
    #[error(transparent)]
    Protocol(#[from] UnsupportedProtocol),
    /// The node was started on another host of the cluster, where it would be a second process.
    #[error(
        "cluster.toml puts this node on {expected}, but this machine is {actual}; start it on its own \
         host, or from the bundle of {expected} if this machine is both"
    )]
    WrongHost {
        /// The node's host in `cluster.toml`.
        expected: String,
        /// The host that has an address of this machine.
        actual: String,
    },
    /// The data directory is in use or cannot be opened.
    #[error("{0}")]
    Storage(StorageError),
    /// The process that started the node has ended.
    #[error("the supervisor with process id {0} has ended")]
    SupervisorEnded(i32),
    /// The node's port is in use or not permitted.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The address from `cluster.toml`.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The operating system refused a thread or file descriptor.
    #[error("cannot allocate a thread or file descriptor: {0}")]
    Resource(io::Error),
    /// The operating system refused the priority that `threads.realtime_priority` implies.
    #[error(
        "threads.realtime_priority needs CAP_SYS_NICE or an RLIMIT_RTPRIO of {priority}: {cause}"
    )]
    Realtime {
        /// The priority of the I/O threads.
        priority: u8,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The running executable, whose digest identifies the build, is not readable.
    #[error("cannot read the running executable: {0}")]
    Executable(io::Error),
    /// The state machine stopped the node, or the node was removed or moved.
    #[error("{0}")]
    Stopped(Box<dyn Error + Send + Sync>),
}

/// Returns whether `cause` is a full disk or a device error, which a later start may not get.
pub fn is_disk_failure(cause: &io::Error) -> bool {
    matches!(
        cause.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    ) || cause.raw_os_error() == Some(libc::EIO)
}

impl NodeError {
    /// Returns [`STARTUP_EXIT_CODE`] if an operator must act before a restart can succeed,
    /// [`UNAVAILABLE_EXIT_CODE`] if the start may succeed later, else 1.
    pub fn get_exit_code(&self) -> u8 {
        let cause = match self {
            Self::Stopped(cause) => cause,
            Self::Listen { cause, .. } if cause.kind() != io::ErrorKind::PermissionDenied => {
                return UNAVAILABLE_EXIT_CODE;
            }
            Self::Config(ConfigError::Io { cause, .. })
            | Self::Storage(StorageError::Io { cause, .. })
                if is_disk_failure(cause) =>
            {
                return UNAVAILABLE_EXIT_CODE;
            }
            Self::Resource(_) | Self::Config(ConfigError::IncompleteCredentials { .. }) => {
                return UNAVAILABLE_EXIT_CODE;
            }
            _ => return STARTUP_EXIT_CODE,
        };
        if let Some(Departure::Removed | Departure::MovedToOtherHost(_) | Departure::Protocol(_)) =
            cause.downcast_ref()
        {
            return STARTUP_EXIT_CODE;
        }
        if (cause.downcast_ref()).is_some_and(|rules: &OutdatedRules| !rules.needs_restart) {
            return STARTUP_EXIT_CODE;
        }
        match cause.downcast_ref() {
            Some(
                ReplicaError::Storage(
                    StorageError::Foreign { .. }
                    | StorageError::UnsupportedVersion { .. }
                    | StorageError::Rules { .. }
                    | StorageError::OtherHistory { .. }
                    | StorageError::Bootstrap { .. },
                )
                | ReplicaError::ForeignRules(_)
                | ReplicaError::InsufficientMemory { .. }
                | ReplicaError::DamagedWithoutPeer(_)
                | ReplicaError::ForeignHistory { .. }
                | ReplicaError::Removed,
            ) => STARTUP_EXIT_CODE,
            _ if cause.is::<kiroa_protocol::ForeignRules>() => STARTUP_EXIT_CODE,
            _ => 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unit_restarts_a_node_whose_disk_is_full_or_fails_at_its_start() {
        for (errno, expected_code) in [
            (libc::ENOSPC, UNAVAILABLE_EXIT_CODE),
            (libc::EDQUOT, UNAVAILABLE_EXIT_CODE),
            (libc::EIO, UNAVAILABLE_EXIT_CODE),
            (libc::EACCES, STARTUP_EXIT_CODE),
        ] {
            let create_cause = || io::Error::from_raw_os_error(errno);
            let config_error = ConfigError::Io {
                action: "write",
                path: "data".into(),
                cause: create_cause(),
            };
            let storage_error = StorageError::Io {
                operation: "open",
                path: "data".to_owned(),
                cause: create_cause(),
            };
            for error in [config_error.into(), NodeError::Storage(storage_error)] {
                assert_eq!(error.get_exit_code(), expected_code, "{error}");
            }
        }
    }
}
