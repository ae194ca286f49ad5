//! Distinguishes the current data directory of a moved sole replica from those on earlier hosts.
//!
//! The directory records the replica's `move_count` at its latest start. It is current if at most
//! one move followed, because the replica has then run on no other directory.

use std::{fs, io, path::PathBuf};

use kiroa_types::NodeId;

use crate::{
    Cluster, ClusterConfig, ConfigError,
    files::{PUBLIC_MODE, update_file},
};

impl ClusterConfig {
    /// Returns [`crate::CredentialRecord::move_count`] of `node`.
    pub fn get_move_count(&self, node: NodeId) -> u32 {
        self.get_credential_record(&node.to_string()).move_count
    }
}

impl Cluster {
    fn get_move_count_path(&self, node: NodeId) -> PathBuf {
        self.get_data_directory(node).join("move_count")
    }

    /// Durably records the `move_count` of `node` in its data directory, which must be locked and
    /// have passed [`Self::check_move_count`].
    pub fn record_move_count(&self, node: NodeId) -> Result<(), ConfigError> {
        match self.config.get_move_count(node) {
            0 => Ok(()),
            count => update_file(
                &self.get_move_count_path(node),
                format!("{count}\n"),
                PUBLIC_MODE,
            ),
        }
    }

    fn read_move_count(&self, node: NodeId) -> Result<u32, ConfigError> {
        let path = self.get_move_count_path(node);
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            result => (result
                .map_err(ConfigError::wrap_io("read", &path))?
                .trim()
                .parse())
            .map_err(|error| ConfigError::reject_file(&path, error)),
        }
    }

    /// Returns whether `node` is a sole replica that has not run on its data directory since a move.
    pub fn has_unrecorded_move(&self, node: NodeId) -> Result<bool, ConfigError> {
        let move_count = self.config.get_move_count(node);
        Ok(move_count > 0 && self.read_move_count(node)? < move_count)
    }

    /// Says how the operator confirms that the data directory of `node` is current.
    pub fn describe_move_confirmation(&self, node: NodeId) -> String {
        let (path, move_count) = (
            self.get_move_count_path(node),
            self.config.get_move_count(node),
        );
        format!("write {move_count} to {}", path.display())
    }

    /// Fails if `node` may have run on another data directory since it used this one.
    pub fn check_move_count(&self, node: NodeId) -> Result<(), ConfigError> {
        let move_count = self.config.get_move_count(node);
        if move_count == 0 {
            return Ok(());
        }
        let stored_count = self.read_move_count(node)?;
        if stored_count < move_count - 1 {
            return Err(ConfigError::InvalidParameter(format!(
                "{} has move_count {stored_count}, but cluster.toml has {move_count}, so it may lack \
                 committed blocks; replace that directory with the one from the host where {node} ran \
                 last, or, if it is that one, {}",
                self.get_data_directory(node).display(),
                self.describe_move_confirmation(node)
            )));
        }
        Ok(())
    }
}
