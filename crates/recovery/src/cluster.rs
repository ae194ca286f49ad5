//! The calls to a running cluster.

mod export;
mod procedure;
mod surveyor;

use kiroa_client::ClientError;
use kiroa_config::ConfigError;
use kiroa_types::NodeId;

pub use self::{
    export::{ExportOptions, ExportSource},
    procedure::{Recovery, StartedHistory, is_elected, wait_for_leader},
};
use crate::PlanError;

/// The reason that a recovery fails.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// The cluster directory cannot be changed.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A call failed.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The replicas refuse the client's credentials.
    #[error("this command needs valid admin credentials: {0}")]
    PermissionDenied(ClientError),
    /// The evidence permits no recovery.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// Damage keeps a replica from copying its partition.
    #[error(transparent)]
    Blocked(#[from] crate::BlockedCopy),
    /// A replica cannot reach its sources.
    #[error(transparent)]
    Stalled(#[from] crate::StalledCopy),
    /// The operator has excluded a node that has no disk to leave out.
    #[error("cannot exclude {0}, which is not a state node of this cluster")]
    UnknownReplica(NodeId),
    /// The plan for the detached replicas is worse than the confirmed one.
    #[error("the cluster has changed since its evidence was shown: {0}")]
    Changed(String),
}
