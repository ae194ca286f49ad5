//! Issuing and revoking certificates.

use std::path::PathBuf;

use rustls::pki_types::CertificateDer;

use super::{ClusterEditor, reject};
use crate::{
    ClientRole, ConfigError, CredentialRecord, Credentials, Holder, Identity,
    authority::{AUTHORITY_KEY_FILE, Authority},
    files::{PRIVATE_MODE, PUBLIC_MODE, read_file, remove_file, update_file},
    holder::check_client_name,
    tls::{AUTHORITY_FILE, check_key_mode, read_pem, verify_issuer},
};

/// The name under which the certificate authority is rotated and revoked.
pub const AUTHORITY_NAME: &str = "ca";

/// Holds the generation of a new authority until its key and certificate are written.
const AUTHORITY_MARKER_FILE: &str = "ca.pending";
const PEM_HEADER: &str = "-----BEGIN ";

impl ClusterEditor {
    fn get_record(&self, name: &str) -> CredentialRecord {
        self.cluster.config.get_credential_record(name)
    }

    fn set_record(&mut self, name: &str, record: CredentialRecord) {
        (self.cluster.config.credentials).insert(name.to_owned(), record);
    }

    fn find_holder(&self, name: &str) -> Result<Holder, ConfigError> {
        let mut holders = self.cluster.config.list_holders().into_iter();
        holders.find(|holder| holder.name == name).map_or_else(
            || reject(format!("no node or client has the name {name:?}")),
            Ok,
        )
    }

    fn get_file_path(&self, holder: &Holder, extension: &str) -> PathBuf {
        self.cluster
            .get_holder_path(holder)
            .with_extension(extension)
    }

    fn read_certificate(&self, holder: &Holder) -> Result<CertificateDer<'static>, ConfigError> {
        read_pem(&self.get_file_path(holder, "crt"))
    }

    /// Returns whether `holder` is an added client whose certificate has left with its bundle.
    fn is_bundle_absent(&self, holder: &Holder) -> bool {
        self.get_record(&holder.name).role.is_some()
            && matches!(self.get_file_path(holder, "crt").try_exists(), Ok(false))
    }

    fn read_authority_file(&self, name: &str) -> Result<(PathBuf, String), ConfigError> {
        let path = self.cluster.get_credentials_directory().join(name);
        if let Some((_, text, _)) = self.new_files.iter().rfind(|file| file.0 == path) {
            return Ok((path, text.clone()));
        }
        let text = String::from_utf8(read_file(&path)?);
        let text = text.map_err(|error| ConfigError::reject_file(&path, error))?;
        Ok((path, text))
    }

    /// Returns the fingerprint of the new key.
    pub(super) fn issue_certificate(
        &mut self,
        holder: &Holder,
    ) -> Result<Option<u64>, ConfigError> {
        let (key_path, key) = self.read_authority_file(AUTHORITY_KEY_FILE)?;
        check_key_mode(&key_path)?;
        let (_, authorities) = self.read_authority_file(AUTHORITY_FILE)?;
        let generation = self.get_record(AUTHORITY_NAME).generation;
        let authority = Authority::from_key(&self.cluster.config.cluster_id, generation, &key)
            .map_err(|error| ConfigError::reject_file(&key_path, error))?;
        let pair = authority.issue_certificate(holder)?;
        let certificate = pair.to_der_certificate();
        if !verify_issuer(&authorities, &certificate) {
            let detail = "it is not the key of the latest certificate in ca.crt";
            return Err(ConfigError::reject_file(&key_path, detail));
        }
        self.new_files.extend([
            (
                self.get_file_path(holder, "key"),
                pair.private_key,
                PRIVATE_MODE,
            ),
            (
                self.get_file_path(holder, "crt"),
                pair.certificate,
                PUBLIC_MODE,
            ),
        ]);
        Ok(Holder::from_certificate(&certificate).and_then(|issued| issued.key))
    }

    /// `ca.crt` is written last, so it lacks `generation` after any interruption.
    fn add_authority(&mut self, generation: u32) -> Result<(), ConfigError> {
        let (path, authorities) = self.read_authority_file(AUTHORITY_FILE)?;
        let pair = Authority::generate(&self.cluster.config.cluster_id, generation)?.to_pem();
        let authorities = format!("{}\n{}", authorities.trim_end(), pair.certificate);
        self.new_files.extend([
            (
                path.with_file_name(AUTHORITY_KEY_FILE),
                pair.private_key,
                PRIVATE_MODE,
            ),
            (path, authorities, PUBLIC_MODE),
        ]);
        Ok(())
    }

    /// Records, before `cluster.toml` does, that this directory creates the authority that
    /// `cluster.toml` is about to name.
    pub(super) fn write_authority_marker(&self) -> Result<(), ConfigError> {
        let path = self.get_authority_marker_path();
        let key_path = path.with_file_name(AUTHORITY_KEY_FILE);
        let generation = self.get_record(AUTHORITY_NAME).generation;
        match self.new_files.iter().any(|file| file.0 == key_path) {
            true => update_file(&path, format!("{generation}\n"), PUBLIC_MODE),
            false => Ok(()),
        }
    }

    pub(super) fn get_authority_marker_path(&self) -> PathBuf {
        (self.cluster.get_credentials_directory()).join(AUTHORITY_MARKER_FILE)
    }

    /// Adds the authority that an interrupted change has recorded in `cluster.toml` only. Without
    /// that change's marker the authority exists elsewhere, and `ca.crt` is an outdated copy.
    pub(super) fn add_missing_authority(&mut self) -> Result<(), ConfigError> {
        let generation = self.get_record(AUTHORITY_NAME).generation;
        let directory = self.cluster.get_credentials_directory();
        let credentials = Credentials::load(&directory, Identity::Client(ClientRole::Admin));
        if !credentials.is_ok_and(|it| it.find_latest_authority() < generation) {
            return Ok(());
        }
        let marker = read_file(&self.get_authority_marker_path());
        if marker.is_ok_and(|marker| marker.trim_ascii() == generation.to_string().as_bytes()) {
            return self.add_authority(generation);
        }
        let detail = format!(
            "it lacks generation {generation} of the authority, which cluster.toml names, so this \
             directory is an older copy; change the current one, or copy ca.crt from a host and \
             run `kiroa credentials rotate ca`. If no host has it, because an earlier build's \
             `rotate ca` was interrupted, write the line {generation} to {AUTHORITY_MARKER_FILE} beside it"
        );
        let path = directory.join(AUTHORITY_FILE);
        Err(ConfigError::reject_file(&path, detail))
    }

    /// Returns the path of an empty file that exists until the new certificate of the added client
    /// `name` is written.
    fn get_client_marker_path(&self, name: &str) -> PathBuf {
        (self.cluster.get_credentials_directory()).join(format!("{name}.pending"))
    }

    fn list_added_clients(&self) -> impl Iterator<Item = Holder> {
        let holders = self.cluster.config.list_holders().into_iter();
        holders.filter(|holder| self.get_record(&holder.name).role.is_some())
    }

    /// Records, before `cluster.toml` does, which added clients get a certificate.
    pub(super) fn write_client_markers(&self) -> Result<(), ConfigError> {
        for holder in self.list_added_clients() {
            let path = self.get_file_path(&holder, "crt");
            if self.new_files.iter().any(|file| file.0 == path) {
                update_file(&self.get_client_marker_path(&holder.name), "", PUBLIC_MODE)?;
            }
        }
        Ok(())
    }

    pub(super) fn remove_client_markers(&self) -> Result<(), ConfigError> {
        (self.list_added_clients())
            .try_for_each(|holder| remove_file(&self.get_client_marker_path(&holder.name)))
    }

    /// Rotates each key that `cluster.toml` revokes in favour of one that another copy of the
    /// directory issued. No new key of that generation would be valid, and a bundle with a revoked
    /// key would replace the valid one on its host.
    pub(super) fn rotate_superseded_keys(&mut self) -> Result<(), ConfigError> {
        for holder in self.cluster.config.list_holders() {
            let record = self.get_record(&holder.name);
            if record.min_key.is_none()
                || record.generation != record.min_generation
                || self.is_bundle_absent(&holder)
            {
                continue;
            }
            let certificate = self.read_certificate(&holder).ok();
            let stored = certificate.as_ref().and_then(Holder::from_certificate);
            let is_node = matches!(holder.identity, Identity::Node(_));
            if stored.map_or(is_node, |it| record.revokes(it.generation, it.key)) {
                self.rotate_credentials(&holder.name)?;
            }
        }
        Ok(())
    }

    /// Issues the certificates that an interrupted change has recorded in `cluster.toml` only. The
    /// bundle of an added client may have been handed over, so its absence counts only with a marker.
    pub(super) fn issue_missing_certificates(&mut self) -> Result<(), ConfigError> {
        for holder in self.cluster.config.list_holders() {
            let path = self.get_file_path(&holder, "crt");
            let is_outdated = match self.read_certificate(&holder) {
                Ok(certificate) => Holder::from_certificate(&certificate)
                    .is_some_and(|stored| stored.generation < holder.generation),
                Err(_) if path.exists() => false,
                Err(_) => {
                    matches!(holder.identity, Identity::Node(_))
                        || self.get_client_marker_path(&holder.name).exists()
                }
            };
            if is_outdated && !self.get_record(&holder.name).is_revoked() {
                self.issue_certificate(&holder)?;
            }
        }
        Ok(())
    }

    /// Lists the nodes and the clients whose latest certificate is not revoked.
    pub fn list_active_names(&self) -> Vec<String> {
        let holders = self.cluster.config.list_holders().into_iter();
        let names = holders.map(|holder| holder.name);
        (names.filter(|name| !self.get_record(name).is_revoked())).collect()
    }

    /// Adds a client with a bundle of its own, whose credentials can be revoked alone.
    pub fn add_client(&mut self, name: &str, role: ClientRole) -> Result<(), ConfigError> {
        check_client_name(name)?;
        if self.find_holder(name).is_ok() {
            return reject(format!(
                "the client {name} exists; rotate its credentials to issue new ones"
            ));
        }
        let record = CredentialRecord {
            role: Some(role),
            ..CredentialRecord::default()
        };
        self.set_record(name, record);
        let key = self.issue_certificate(&self.find_holder(name)?)?;
        self.set_record(name, CredentialRecord { key, ..record });
        Ok(())
    }

    /// Issues a new key and certificate to `name`. Its earlier ones stay valid until they are
    /// revoked. A new authority is trusted in addition to the earlier ones, and signs from the next
    /// revision on.
    pub fn rotate_credentials(&mut self, name: &str) -> Result<(), ConfigError> {
        let mut record = self.get_record(name);
        record.generation = (record.generation.saturating_add(1)).max(record.min_generation);
        if name == AUTHORITY_NAME {
            self.add_authority(record.generation)?;
        } else {
            record.key = self.issue_certificate(&Holder {
                generation: record.generation,
                ..self.find_holder(name)?
            })?;
        }
        self.set_record(name, record);
        Ok(())
    }

    /// Revokes every certificate of the node or client `name`, which may be a removed node.
    pub fn revoke_credentials(&mut self, name: &str) -> Result<(), ConfigError> {
        if name == AUTHORITY_NAME {
            return reject("the latest authority cannot be revoked; rotate it first".into());
        }
        let mut nodes = self.cluster.config.list_removed_nodes().into_iter();
        let mut record = self.get_record(name);
        record.min_generation = match self.find_holder(name) {
            Ok(_) => record.generation.saturating_add(1),
            // A removed node gets no further certificate, and an earlier build deleted its record.
            Err(_) if nodes.any(|node| node.to_string() == name) => u32::MAX,
            Err(error) => return Err(error),
        };
        record.min_key = None;
        self.set_record(name, record);
        Ok(())
    }

    /// Revokes every certificate of `name` but the latest. Fails if the cluster directory lacks that
    /// one, unless `name` is an added client whose bundle is absent.
    pub fn revoke_previous_credentials(&mut self, name: &str) -> Result<(), ConfigError> {
        let mut record = self.get_record(name);
        let generation = match name {
            AUTHORITY_NAME => self
                .remove_previous_authorities()
                .map(|()| record.generation)?,
            _ if self.is_bundle_absent(&self.find_holder(name)?) => record.generation,
            _ => {
                let certificate = self.read_certificate(&self.find_holder(name)?)?;
                let holder = Holder::from_certificate(&certificate);
                // The completion of an interrupted change issues another key than the recorded one.
                record.key = holder.as_ref().and_then(|holder| holder.key);
                holder.map_or(0, |holder| holder.generation)
            }
        };
        record.min_generation = record.min_generation.max(generation);
        // The holder may lack the latest key too, so revoking the earlier ones could lock it out.
        if record.min_generation < record.generation {
            return reject(format!(
                "nothing was revoked: this directory's certificate of {name} has generation \
                 {generation}, but cluster.toml has {}; run `kiroa credentials rotate {name}`, \
                 publish that change, and repeat this command",
                record.generation
            ));
        }
        record.min_key = record.key.filter(|_| !record.is_revoked());
        self.set_record(name, record);
        Ok(())
    }

    fn remove_previous_authorities(&mut self) -> Result<(), ConfigError> {
        let (path, authorities) = self.read_authority_file(AUTHORITY_FILE)?;
        let latest = &authorities[authorities.rfind(PEM_HEADER).unwrap_or(0)..];
        for name in self.list_active_names() {
            let holder = self.find_holder(&name)?;
            if self.is_bundle_absent(&holder) {
                return reject(format!(
                    "nothing was revoked: {} is absent, so the authority of {name} is unknown; copy \
                     that certificate back from the client, or rotate or revoke {name}",
                    self.get_file_path(&holder, "crt").display()
                ));
            }
            if !verify_issuer(latest, &self.read_certificate(&holder)?) {
                return reject(format!(
                    "the certificate of {name} is from an earlier authority; rotate it first"
                ));
            }
        }
        self.new_files.push((path, latest.to_owned(), PUBLIC_MODE));
        Ok(())
    }
}
