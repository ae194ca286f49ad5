//! The certificate authority of one cluster.

use kiroa_types::Hash;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::{CertificateDer, pem::PemObject};

use crate::{Holder, Identity, SHARED_SERVER_NAME, holder::format_key_name};

pub(crate) const AUTHORITY_KEY_FILE: &str = "ca.key";

/// Precedes the generation at the end of the name of every authority but the first.
const GENERATION_LABEL: &str = " generation ";

/// Returns the generation of the authority whose distinguished name is `name`, in DER.
pub(crate) fn parse_generation(name: &[u8]) -> u32 {
    let name = String::from_utf8_lossy(name);
    let generation = name.rsplit_once(GENERATION_LABEL);
    (generation.and_then(|(_, digits)| digits.parse().ok())).unwrap_or(0)
}

/// A certificate and its private key, both in PEM.
pub(crate) struct PemPair {
    pub(crate) certificate: String,
    pub(crate) private_key: String,
}

impl PemPair {
    pub(crate) fn to_der_certificate(&self) -> CertificateDer<'static> {
        CertificateDer::from_pem_slice(self.certificate.as_bytes()).expect("rcgen writes valid PEM")
    }
}

pub(crate) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    /// `generation` is the number of the cluster's earlier authorities.
    pub(crate) fn generate(cluster_id: &Hash, generation: u32) -> Result<Self, rcgen::Error> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        Self::from_key(cluster_id, generation, &key.serialize_pem())
    }

    /// Restores the authority that [`Self::generate`] returned, from its key in PEM.
    pub(crate) fn from_key(
        cluster_id: &Hash,
        generation: u32,
        key: &str,
    ) -> Result<Self, rcgen::Error> {
        let mut parameters = CertificateParams::default();
        let common_name = match generation {
            0 => format!("Kiroa cluster {cluster_id:.16}"),
            _ => format!("Kiroa cluster {cluster_id:.16}{GENERATION_LABEL}{generation}"),
        };
        parameters
            .distinguished_name
            .push(DnType::CommonName, common_name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        CertifiedIssuer::self_signed(parameters, KeyPair::from_pem(key)?).map(Self)
    }

    pub(crate) fn to_pem(&self) -> PemPair {
        PemPair {
            certificate: self.0.pem(),
            private_key: self.0.key().serialize_pem(),
        }
    }

    /// Only a node's certificate is valid for a server.
    pub(crate) fn issue_certificate(&self, holder: &Holder) -> Result<PemPair, rcgen::Error> {
        let identity = holder.identity;
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        // The authority signs the fingerprint, so its 48 bits need only prevent an accidental collision.
        let fingerprint = Hash::digest(key.public_key_raw()).get_metric_value();
        let mut names = vec![
            identity.to_dns_name(),
            holder.to_dns_name(),
            format_key_name(fingerprint),
        ];
        let mut purposes = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if let Identity::Node(_) = identity {
            names.push(SHARED_SERVER_NAME.to_owned());
            purposes.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let mut parameters = CertificateParams::new(names)?;
        parameters
            .distinguished_name
            .push(DnType::CommonName, &holder.name);
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = purposes;
        parameters.use_authority_key_identifier_extension = true;
        Ok(PemPair {
            certificate: parameters.signed_by(&key, &self.0)?.pem(),
            private_key: key.serialize_pem(),
        })
    }
}
