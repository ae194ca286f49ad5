//! A coordinator's record that its history has committed a block.

use std::{fs, io, path::PathBuf};

use kiroa_types::{HistoryId, NodeId, StateVersion};
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, ConfigError,
    files::{PUBLIC_MODE, update_file},
};

#[derive(Serialize, Deserialize)]
struct FirstCommitFile {
    /// Earlier releases had one history, whose id is the cluster id.
    #[serde(alias = "cluster_id")]
    history_id: HistoryId,
    version: StateVersion,
}

impl Cluster {
    fn get_first_commit_path(&self, node: NodeId) -> PathBuf {
        self.get_data_directory(node).join("first_commit.toml")
    }

    /// Returns the version of [`Self::store_first_commit`]; `None` if `node` has stored none for
    /// this history.
    pub fn read_first_commit(&self, node: NodeId) -> Result<Option<StateVersion>, ConfigError> {
        let path = self.get_first_commit_path(node);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(ConfigError::wrap_io("read", &path))?,
        };
        let file: FirstCommitFile =
            toml::from_str(&text).map_err(|error| ConfigError::reject_file(&path, error))?;
        Ok((file.history_id == self.config.history_id).then_some(file.version))
    }

    /// Durably records in the data directory of `node` that `version` is committed.
    pub fn store_first_commit(
        &self,
        node: NodeId,
        version: StateVersion,
    ) -> Result<(), ConfigError> {
        let file = FirstCommitFile {
            history_id: self.config.history_id,
            version,
        };
        let path = self.get_first_commit_path(node);
        let text =
            toml::to_string(&file).map_err(|error| ConfigError::reject_file(&path, error))?;
        update_file(&path, text, PUBLIC_MODE)
    }
}
