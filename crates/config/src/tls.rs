//! TLS 1.3 configurations that require a certificate of the cluster on both sides.

use std::{collections::BTreeMap, os::unix::fs::MetadataExt, path::Path, sync::Arc};

use kiroa_types::NodeId;
use rustix::process::{Gid, Uid, getegid, getgroups};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    crypto::{CryptoProvider, aws_lc_rs, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, TrustAnchor, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
};

use crate::{
    AUTHORITY_NAME, CertificateError, ClusterConfig, ConfigError, CredentialRecord, Holder,
    Identity, authority::parse_generation, files::read_file,
};

/// The ALPN identifier that gRPC clients offer.
pub const HTTP2_ALPN: &[u8] = b"h2";

/// The certificates of the trusted authorities, the latest one last.
pub(crate) const AUTHORITY_FILE: &str = "ca.crt";
const VERSIONS_SUPPORTED: &str = "the provider has TLS 1.3 cipher suites";

/// Returns the name that only the certificate of `node` matches.
pub fn get_server_name(node: NodeId) -> ServerName<'static> {
    ServerName::try_from(Identity::Node(node).to_dns_name()).expect("node names are DNS labels")
}

/// One identity's certificate and key, and what the cluster accepts from others.
#[derive(Clone, Debug)]
pub struct Credentials {
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    client_verifier: Arc<dyn ClientCertVerifier>,
    key: Arc<SingleCertAndKey>,
    holder: Holder,
    records: Arc<BTreeMap<String, CredentialRecord>>,
}

impl Credentials {
    /// Reads `ca.crt`, `IDENTITY.crt` and `IDENTITY.key` from `directory`. Unlike
    /// [`Cluster::load_credentials`](crate::Cluster::load_credentials), it knows of no revocation.
    pub fn load(directory: &Path, identity: Identity) -> Result<Self, ConfigError> {
        let provider = create_provider();
        let (holder, key) = load_certified_key(directory, identity, &provider)?;
        let authority_path = directory.join(AUTHORITY_FILE);
        let mut roots = RootCertStore::empty();
        for authority in read_pem_sections(&authority_path)? {
            (roots.add(authority))
                .map_err(|error| ConfigError::reject_file(&authority_path, error))?;
        }
        let roots = Arc::new(roots);
        let client_verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
                .build()
                .map_err(|error| ConfigError::reject_file(&authority_path, error))?;
        Ok(Self {
            provider,
            roots,
            client_verifier,
            key: Arc::new(key.into()),
            holder,
            records: Arc::default(),
        })
    }

    /// Returns to whom these credentials were issued.
    pub fn holder(&self) -> &Holder {
        &self.holder
    }

    /// Returns these credentials with the revocations of `config`. A revoked authority passes no
    /// handshake, unless no other remains; [`Self::check_holder`] refuses it in either case.
    pub fn apply_revocations(&self, config: &ClusterConfig) -> Self {
        let mut credentials = Self {
            records: config.credentials.clone().into(),
            ..self.clone()
        };
        let min_generation = config.get_credential_record(AUTHORITY_NAME).min_generation;
        let is_valid = |root: &&TrustAnchor| parse_generation(&root.subject) >= min_generation;
        let roots = self.roots.roots.iter().filter(is_valid).cloned();
        let roots = Arc::new(RootCertStore::from_iter(roots));
        let builder =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), self.provider.clone());
        if let Ok(verifier) = builder.build() {
            (credentials.roots, credentials.client_verifier) = (roots, verifier);
        }
        credentials
    }

    /// Returns the record of `node` in the `cluster.toml` whose revocations were applied.
    pub fn get_node_record(&self, node: NodeId) -> CredentialRecord {
        (self.records.get(&node.to_string()).copied()).unwrap_or_default()
    }

    /// Returns the highest generation among the trusted authorities.
    pub(crate) fn find_latest_authority(&self) -> u32 {
        let generations = (self.roots.roots.iter()).map(|root| parse_generation(&root.subject));
        generations.max().unwrap_or(0)
    }

    /// Fails if the certificate of `holder` or its authority is revoked. A handshake does not check
    /// that.
    pub fn check_holder(&self, holder: &Holder) -> Result<(), CertificateError> {
        let check_generation = |name: &str, generation, key| match self.records.get(name) {
            Some(record) if record.revokes(generation, key) => Err(CertificateError::Revoked {
                name: name.to_owned(),
                generation,
            }),
            _ => Ok(()),
        };
        check_generation(&holder.name, holder.generation, holder.key)?;
        check_generation(AUTHORITY_NAME, holder.authority_generation, None)
    }

    /// Fails unless `certificate` is from a trusted authority and is not revoked.
    pub fn verify_certificate(&self, certificate: &CertificateDer) -> Result<(), CertificateError> {
        (self
            .client_verifier
            .verify_client_cert(certificate, &[], UnixTime::now()))
        .map_err(CertificateError::Untrusted)?;
        self.check_holder(&Holder::from_certificate(certificate).ok_or(CertificateError::Unnamed)?)
    }

    /// Builds a client configuration that offers `alpn_protocol`. Connect to [`get_server_name`].
    pub fn build_client_config(&self, alpn_protocol: &[u8]) -> Arc<ClientConfig> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()
            .expect(VERSIONS_SUPPORTED)
            .with_root_certificates(self.roots.clone())
            .with_client_cert_resolver(self.key.clone());
        config.alpn_protocols = vec![alpn_protocol.to_vec()];
        config.resumption = rustls::client::Resumption::disabled();
        Arc::new(config)
    }

    /// Builds a server configuration that accepts `alpn_protocols`, in order of preference.
    pub fn build_server_config(&self, alpn_protocols: &[&[u8]]) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()
            .expect(VERSIONS_SUPPORTED)
            .with_client_cert_verifier(self.client_verifier.clone())
            .with_cert_resolver(self.key.clone());
        config.alpn_protocols = alpn_protocols.iter().map(|name| name.to_vec()).collect();
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }
}

fn create_provider() -> Arc<CryptoProvider> {
    // aws-lc has the faster AES-GCM, but seeding its random generator delays the first
    // handshake by tens of milliseconds. See journal/node-driver.md.
    #[expect(deprecated, reason = "ring has no post-quantum key exchange")]
    let provider = CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![ring::kx_group::X25519, ring::kx_group::SECP256R1],
        ..ring::default_provider()
    };
    provider.into()
}

/// Returns whether one of `authorities`, which are in PEM, has issued `certificate`.
pub(crate) fn verify_issuer(authorities: &str, certificate: &CertificateDer) -> bool {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(
        CertificateDer::pem_slice_iter(authorities.as_bytes()).flatten(),
    );
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), create_provider());
    (verifier.build()).is_ok_and(|it| {
        it.verify_client_cert(certificate, &[], UnixTime::now())
            .is_ok()
    })
}

fn load_certified_key(
    directory: &Path,
    identity: Identity,
    provider: &CryptoProvider,
) -> Result<(Holder, CertifiedKey), ConfigError> {
    let certificate_path = directory.join(format!("{identity}.crt"));
    let certificate: CertificateDer = read_pem(&certificate_path)?;
    let Some(holder) = Holder::from_certificate(&certificate).filter(|it| it.identity == identity)
    else {
        let detail = format!("the certificate was not issued to {identity}");
        return Err(ConfigError::reject_file(&certificate_path, detail));
    };
    let key_path = directory.join(format!("{identity}.key"));
    let key: PrivateKeyDer = read_pem(&key_path)?;
    check_key_mode(&key_path)?;
    CertifiedKey::from_der(vec![certificate], key, provider)
        .map(|key| (holder, key))
        .map_err(|error| match error {
            rustls::Error::InconsistentKeys(_) => ConfigError::IncompleteCredentials {
                path: key_path,
                detail: error.to_string(),
            },
            _ => ConfigError::reject_file(&key_path, error),
        })
}

/// Returns whether only its owner has access to a file, or root owns it and only one of
/// `own_groups` may also read it, as in a Kubernetes Secret.
fn is_private_file(mode: u32, owner: Uid, group: Gid, own_groups: &[Gid]) -> bool {
    match owner.is_root() && own_groups.contains(&group) {
        true => mode & 0o037 == 0,
        false => mode & 0o077 == 0,
    }
}

/// Fails if other users may access the private key at `path`.
pub(crate) fn check_key_mode(path: &Path) -> Result<(), ConfigError> {
    let metadata = std::fs::metadata(path).map_err(ConfigError::wrap_io("read", path))?;
    let mut own_groups = getgroups()
        .map_err(std::io::Error::from)
        .map_err(ConfigError::wrap_io("check", path))?;
    own_groups.push(getegid());
    let (owner, group) = (Uid::from_raw(metadata.uid()), Gid::from_raw(metadata.gid()));
    let mode = metadata.mode() & 0o777;
    if !is_private_file(mode, owner, group, &own_groups) {
        let detail = format!(
            "a private key must have mode 600, not {mode:o}; or at most 640, if it belongs to root and a group of this process"
        );
        return Err(ConfigError::reject_file(path, detail));
    }
    Ok(())
}

fn read_pem_sections<T: PemObject>(path: &Path) -> Result<Vec<T>, ConfigError> {
    let bytes = read_file(path)?;
    (T::pem_slice_iter(&bytes).collect::<Result<_, _>>())
        .map_err(|error| ConfigError::reject_file(path, error))
}

pub(crate) fn read_pem<T: PemObject>(path: &Path) -> Result<T, ConfigError> {
    let first = read_pem_sections(path)?.into_iter().next();
    first
        .ok_or_else(|| ConfigError::reject_file(path, "it has no PEM section of the expected type"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_may_read_only_a_key_of_root_and_only_if_the_process_is_in_it() {
        let own_groups = [Gid::from_raw(7)];
        for (mode, owner, group, expected) in [
            (0o600, 5, 8, true),
            (0o440, 0, 7, true),
            (0o640, 0, 7, true),
            (0o640, 5, 7, false),
            (0o640, 0, 8, false),
            (0o660, 0, 7, false),
            (0o644, 0, 7, false),
        ] {
            let is_private = is_private_file(
                mode,
                Uid::from_raw(owner),
                Gid::from_raw(group),
                &own_groups,
            );
            assert_eq!(is_private, expected, "mode {mode:o} of {owner}:{group}");
        }
    }
}
