//! A node's own record of the revocations that it has loaded, which outlasts its `cluster.toml`.

use std::{collections::BTreeMap, fs, io, path::PathBuf};

use kiroa_types::{Hash, NodeId};
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, ConfigError,
    cluster::DATA_DIRECTORY,
    files::{PUBLIC_MODE, update_file},
};

#[derive(Serialize, Deserialize)]
struct RevocationsFile {
    cluster_id: Hash,
    min_generations: BTreeMap<String, u32>,
}

impl Cluster {
    /// The file is outside the node's data directory, so that it stays when that disk is replaced.
    fn get_revocations_path(&self, node: NodeId) -> PathBuf {
        (self.directory.join(DATA_DIRECTORY)).join(format!("revocations/{node}.toml"))
    }

    /// Adds the revocations that `node` has stored for this cluster to the configuration.
    pub fn restore_revocations(&mut self, node: NodeId) -> Result<(), ConfigError> {
        let path = self.get_revocations_path(node);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(ConfigError::wrap_io("read", &path))?,
        };
        let file: RevocationsFile =
            toml::from_str(&text).map_err(|error| ConfigError::reject_file(&path, error))?;
        if file.cluster_id == self.config.cluster_id {
            for (name, min_generation) in file.min_generations {
                let record = self.config.credentials.entry(name).or_default();
                record.min_generation = record.min_generation.max(min_generation);
            }
        }
        Ok(())
    }

    /// Durably stores the revocations of the configuration for `node`, if there are any. They must
    /// include those of [`Self::restore_revocations`].
    pub fn store_revocations(&self, node: NodeId) -> Result<(), ConfigError> {
        let records = self.config.credentials.iter();
        let file = RevocationsFile {
            cluster_id: self.config.cluster_id,
            min_generations: (records.filter(|(_, record)| record.min_generation > 0))
                .map(|(name, record)| (name.clone(), record.min_generation))
                .collect(),
        };
        if file.min_generations.is_empty() {
            return Ok(());
        }
        let text = toml::to_string(&file).expect("every field has a TOML representation");
        update_file(&self.get_revocations_path(node), text, PUBLIC_MODE)
    }
}
