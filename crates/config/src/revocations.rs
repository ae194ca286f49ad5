//! A node's own record of the revocations that it has loaded, which outlasts its `cluster.toml`.

use std::{collections::BTreeMap, fs, io, path::PathBuf};

use kiroa_types::{Hash, NodeId};
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, ConfigError, CredentialRecord,
    cluster::DATA_DIRECTORY,
    files::{PUBLIC_MODE, update_file},
};

#[derive(Serialize, Deserialize)]
struct RevocationsFile {
    cluster_id: Hash,
    min_generations: BTreeMap<String, u32>,
    /// The latest generation of each name that has a record, which a later revocation must cover.
    #[serde(default)]
    generations: BTreeMap<String, u32>,
    #[serde(default)]
    min_keys: BTreeMap<String, u64>,
}

/// Returns the first line of a file whose remaining content is `body`.
fn format_checksum_line(body: &str) -> String {
    format!("# {}", Hash::digest(body.as_bytes()))
}

/// Returns `None` if `content` does not match its checksum.
fn parse_file(content: &[u8]) -> Option<RevocationsFile> {
    let (line, body) = str::from_utf8(content).ok()?.split_once('\n')?;
    (line == format_checksum_line(body)).then(|| toml::from_str(body).ok())?
}

/// Whether a node's stored revocations were usable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevocationsIntegrity {
    /// The file is absent, or matches its checksum.
    Intact,
    /// The file was ignored, so only the revocations of `cluster.toml` apply.
    Damaged,
}

impl Cluster {
    /// The file is outside the node's data directory, so that it stays when that disk is replaced.
    pub(crate) fn get_revocations_path(&self, node: NodeId) -> PathBuf {
        (self.directory.join(DATA_DIRECTORY)).join(format!("revocations/{node}.toml"))
    }

    /// Adds the revocations that `node` has stored for this cluster to the configuration.
    /// A damaged file adds nothing, because a wrong value could revoke a valid key.
    pub fn restore_revocations(
        &mut self,
        node: NodeId,
    ) -> Result<RevocationsIntegrity, ConfigError> {
        self.merge_stored_file(node, |file, records| {
            for (name, min_generation) in file.min_generations {
                let min_key = file.min_keys.get(&name).copied();
                let record = records.entry(name).or_default();
                if (min_generation, min_key.is_some()) > (record.min_generation, false) {
                    (record.min_generation, record.min_key) = (min_generation, min_key);
                }
            }
        })
    }

    /// Adds the generations that `node` has stored, so that a file without them is no successor.
    /// Load the credentials first: they must not send a moved peer's generation to its old address.
    pub fn restore_generations(&mut self, node: NodeId) -> Result<(), ConfigError> {
        let integrity = self.merge_stored_file(node, |file, records| {
            for (name, generation) in file.generations {
                let record = records.entry(name).or_default();
                record.generation = record.generation.max(generation);
            }
        });
        integrity.map(drop)
    }

    fn merge_stored_file(
        &mut self,
        node: NodeId,
        merge_file: fn(RevocationsFile, &mut BTreeMap<String, CredentialRecord>),
    ) -> Result<RevocationsIntegrity, ConfigError> {
        let path = self.get_revocations_path(node);
        let file = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(RevocationsIntegrity::Intact);
            }
            Err(error) if error.raw_os_error() == Some(libc::EIO) => None,
            result => parse_file(&result.map_err(ConfigError::wrap_io("read", &path))?),
        };
        let Some(file) = file else {
            return Ok(RevocationsIntegrity::Damaged);
        };
        if file.cluster_id == self.config.cluster_id {
            merge_file(file, &mut self.config.credentials);
        }
        Ok(RevocationsIntegrity::Intact)
    }

    /// Durably stores the revocations and generations of the configuration for `node`, if there are
    /// any. They must include those of [`Self::restore_revocations`] and [`Self::restore_generations`].
    pub fn store_revocations(&self, node: NodeId) -> Result<(), ConfigError> {
        let records = self.config.credentials.iter();
        let file = RevocationsFile {
            cluster_id: self.config.cluster_id,
            generations: (records.clone())
                .map(|(name, record)| (name.clone(), record.generation))
                .collect(),
            min_keys: records
                .clone()
                .filter_map(|(name, record)| Some((name.clone(), record.min_key?)))
                .collect(),
            min_generations: (records.filter(|(_, record)| record.min_generation > 0))
                .map(|(name, record)| (name.clone(), record.min_generation))
                .collect(),
        };
        if file.generations.is_empty() {
            return Ok(());
        }
        let body = toml::to_string(&file).expect("every field has a TOML representation");
        let text = format!("{}\n{body}", format_checksum_line(&body));
        update_file(&self.get_revocations_path(node), text, PUBLIC_MODE)
    }
}
