//! The names that certificates carry.

use std::fmt;

use kiroa_types::NodeId;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

/// A DNS name in every node's certificate, for clients that accept any node of the cluster.
pub const SHARED_SERVER_NAME: &str = "node.kiroa";

/// The permissions of an API client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientRole {
    /// May submit blocks, read snapshots and query.
    Admin,
    /// May only query and read metrics.
    Query,
    /// May also read the whole state and log. Only an added client has this role.
    Backup,
}

impl ClientRole {
    /// Every role, from the most to the least privileged.
    pub const ALL: [Self; 3] = [Self::Admin, Self::Backup, Self::Query];
}

/// The holder of a certificate. It displays as the stem of its credential files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    /// A node.
    Node(NodeId),
    /// An API client.
    Client(ClientRole),
}

impl Identity {
    /// The clients that every cluster has.
    pub(crate) const CLIENTS: [Self; 2] = [
        Self::Client(ClientRole::Admin),
        Self::Client(ClientRole::Query),
    ];

    /// Returns the first DNS name of the holder's certificate.
    pub fn to_dns_name(self) -> String {
        match self {
            Self::Node(_) => format!("{self}.{SHARED_SERVER_NAME}"),
            Self::Client(_) => format!("{self}.client.kiroa"),
        }
    }

    /// Reads the identity from a certificate that the caller has verified.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let name = certificate.valid_dns_names().next()?;
        let node = name.split('.').next()?.parse().ok().map(Self::Node);
        node.into_iter()
            .chain(ClientRole::ALL.map(Self::Client))
            .find(|identity| identity.to_dns_name() == name)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => node.fmt(formatter),
            Self::Client(ClientRole::Admin) => formatter.pad("admin"),
            Self::Client(ClientRole::Query) => formatter.pad("query"),
            Self::Client(ClientRole::Backup) => formatter.pad("backup"),
        }
    }
}
