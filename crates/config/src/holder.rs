//! The name and generation of a certificate, by which it is revoked.

use kiroa_types::NodeId;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::{AUTHORITY_NAME, ClientRole, ConfigError, Identity, authority::parse_generation};

const DNS_SUFFIX: &str = ".holder.kiroa";
const KEY_DNS_SUFFIX: &str = ".key.kiroa";
const MAX_NAME_BYTES: usize = 40;

/// Fails unless `name` is a DNS label that no node, role or authority can have.
pub(crate) fn check_client_name(name: &str) -> Result<(), ConfigError> {
    let is_permitted = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
    let is_label = (1..=MAX_NAME_BYTES).contains(&name.len())
        && name.bytes().all(is_permitted)
        && name.trim_matches('-') == name;
    let detail = if !is_label {
        format!("must be 1 to {MAX_NAME_BYTES} lowercase letters, digits and inner hyphens")
    } else if name.parse::<NodeId>().is_ok() || [AUTHORITY_NAME, "admin", "query"].contains(&name) {
        "is reserved".to_owned()
    } else {
        return Ok(());
    };
    Err(ConfigError::InvalidParameter(format!(
        "the client name {name:?} {detail}"
    )))
}

/// Returns the DNS name with which a certificate states the fingerprint of its key. A TLS client can
/// then require that key by its server name alone.
pub(crate) fn format_key_name(fingerprint: u64) -> String {
    format!("{fingerprint}{KEY_DNS_SUFFIX}")
}

/// To whom a certificate was issued.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    /// What the certificate permits.
    pub identity: Identity,
    /// The name of a node or a client. It is that of `identity` unless the client was added later.
    pub name: String,
    /// The number of certificates that were issued to `name` before this one.
    pub generation: u32,
    /// The generation of the authority that issued the certificate.
    pub authority_generation: u32,
    /// The fingerprint of the key, if the certificate states it. It distinguishes the keys to which
    /// two copies of a cluster directory gave one generation.
    pub key: Option<u64>,
}

impl Holder {
    /// Returns the holder of the certificate that a new cluster has for `identity`.
    pub(crate) fn from_identity(identity: Identity) -> Self {
        Self {
            identity,
            name: identity.to_string(),
            generation: 0,
            authority_generation: 0,
            key: None,
        }
    }

    /// Returns the DNS name that a certificate has in addition to those of its identity.
    pub(crate) fn to_dns_name(&self) -> String {
        format!("{}.{}{DNS_SUFFIX}", self.generation, self.name)
    }

    /// Reads the holder from a certificate that the caller has verified.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let identity = Identity::from_certificate(certificate)?;
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let authority_generation = parse_generation(certificate.issuer());
        let mut names = certificate.valid_dns_names();
        // Version 0.1.0 issued certificates without this name.
        let Some(labels) = names.find_map(|name| name.strip_suffix(DNS_SUFFIX)) else {
            return Some(Self {
                authority_generation,
                ..Self::from_identity(identity)
            });
        };
        let (generation, name) = labels.split_once('.')?;
        Some(Self {
            identity,
            name: name.to_owned(),
            generation: generation.parse().ok()?,
            authority_generation,
            key: certificate
                .valid_dns_names()
                .find_map(|name| name.strip_suffix(KEY_DNS_SUFFIX)?.parse().ok()),
        })
    }
}

/// A `[credentials.NAME]` table. A name without one has generation 0, which is valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CredentialRecord {
    /// The role of a client that was added after the cluster's creation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<ClientRole>,
    /// The generation of the latest certificate.
    pub generation: u32,
    /// Certificates of lower generations are revoked.
    pub min_generation: u32,
    /// The fingerprint of the latest certificate's key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<u64>,
    /// Certificates of `min_generation` with another key are revoked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_key: Option<u64>,
    /// Only the checksum depends on this key of version 2.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub move_count: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl CredentialRecord {
    /// Returns whether a certificate with `generation` and `key` is revoked.
    pub(crate) fn revokes(&self, generation: u32, key: Option<u64>) -> bool {
        generation < self.min_generation
            || (generation == self.min_generation && self.min_key.is_some() && key != self.min_key)
    }

    /// Returns whether even the latest certificate is revoked.
    pub fn is_revoked(&self) -> bool {
        self.generation < self.min_generation
    }
}
