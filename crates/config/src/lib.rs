//! The cluster directory: `cluster.toml`, the genesis file and the mutual TLS credentials.
//!
//! [`write_cluster`] creates one, [`Cluster::open`] reads it, [`ClusterEditor`] changes it and
//! [`DirectoryWatcher`] follows the changes. `docs/configuration.md` describes the files.

mod authority;
mod bundles;
mod checksum;
mod cluster;
mod create;
mod durability;
mod editor;
mod error;
mod files;
mod first_commit;
mod holder;
mod identity;
mod mempool_port;
mod placement;
mod ports;
mod revocations;
mod socket;
mod systemd;
mod targets;
mod tls;
mod tuning;
mod watcher;
mod zones;

pub use cluster::{CONFIG_VERSION, Cluster, ClusterConfig, NodeAddress, build_topology};
pub use create::{ClusterSpec, FileContent, write_cluster};
pub use editor::{AUTHORITY_NAME, ClusterEditor, StatelessRole};
pub use error::{CertificateError, ConfigError};
pub use holder::{CredentialRecord, Holder};
pub use identity::{ClientRole, Identity, SHARED_SERVER_NAME};
pub use placement::{DEFAULT_BASE_PORT, Hosts, is_local_host};
pub use ports::PortReservation;
pub use revocations::RevocationsIntegrity;
pub use socket::{
    count_acknowledged_bytes, count_out_of_order_packets, shorten_retransmission_timeout,
};
pub use targets::TargetTable;
pub use tls::{Credentials, HTTP2_ALPN, get_server_name};
pub use tuning::Tuning;
pub use watcher::{DirectoryChange, DirectoryWatcher, RELOAD_INTERVAL};
pub use zones::{FailureDomain, Requirement, Zones};
