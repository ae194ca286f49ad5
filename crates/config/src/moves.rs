//! Distinguishes the current data directory of a moved sole replica from those on earlier hosts.
//!
//! The directory records the replica's `move_count` at its latest start. It is current if at most
//! one move followed, because the replica has then run on no other directory.
//!
//! No peer can fence the old process of a sole replica, so its directory does. The old host
//! *releases* it for the move, after which no earlier `cluster.toml` starts the replica there. The
//! new host accepts only a copy with that mark.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
};

use kiroa_types::{Hash, NodeId};

use crate::{
    Cluster, ClusterConfig, ConfigError,
    files::{PUBLIC_MODE, sync_parent, update_file},
};

/// Returns the name of the file that marks a data directory as released for move `move_count`.
pub fn format_release_name(move_count: u32) -> String {
    format!("released-{move_count}")
}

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

    fn get_release_path(&self, node: NodeId, move_count: u32) -> PathBuf {
        (self.get_data_directory(node)).join(format_release_name(move_count))
    }

    fn is_released(&self, node: NodeId, move_count: u32) -> Result<bool, ConfigError> {
        let path = self.get_release_path(node, move_count);
        fs::exists(&path).map_err(ConfigError::wrap_io("read", &path))
    }

    /// Durably releases the data directory of `node`, if `successor` moves that sole replica and
    /// the directory is current. This must be the host that the replica leaves, and its process must
    /// have ended or be ending. Returns the number of the move if the directory is released.
    pub fn release_data_directory(
        &self,
        node: NodeId,
        successor: &ClusterConfig,
    ) -> Result<Option<u32>, ConfigError> {
        let move_count = self.config.get_move_count(node);
        if successor.get_move_count(node) <= move_count
            || !self.get_data_directory(node).exists()
            || self.read_move_count(node)? != move_count
        {
            return Ok(None);
        }
        self.write_release_marker(node, move_count + 1)?;
        Ok(Some(move_count + 1))
    }

    /// As [`Self::release_data_directory`], on an old host whose `cluster.toml` already has the move.
    /// Fails unless the directory was last used directly before that move.
    pub fn release_for_latest_move(&self, node: NodeId) -> Result<u32, ConfigError> {
        let move_count = self.config.get_move_count(node);
        let stored_count = self.read_move_count(node)?;
        if move_count.checked_sub(1) != Some(stored_count) {
            return Err(ConfigError::InvalidParameter(format!(
                "cluster.toml has no move of {node} from {}: its move_count is {move_count}, and that \
                 of the directory is {stored_count}; use the current bundle on the host where {node} \
                 ran last",
                self.get_data_directory(node).display()
            )));
        }
        self.write_release_marker(node, move_count)?;
        Ok(move_count)
    }

    fn write_release_marker(&self, node: NodeId, move_count: u32) -> Result<(), ConfigError> {
        let path = self.get_release_path(node, move_count);
        (File::create(&path).and_then(|file| file.sync_all()))
            .map_err(ConfigError::wrap_io("write", &path))?;
        sync_parent(&path)
    }

    /// Returns whether `node` is a sole replica that has not run on its data directory since a move.
    pub fn has_unrecorded_move(&self, node: NodeId) -> Result<bool, ConfigError> {
        let move_count = self.config.get_move_count(node);
        Ok(move_count > 0 && self.read_move_count(node)? < move_count)
    }

    /// Returns the path and the content of the record that this copy of the data directory of `node`
    /// is complete. Another copy has another content, because its release marker is a new file.
    fn create_verification_record(&self, node: NodeId) -> Result<(PathBuf, String), ConfigError> {
        let path = self.get_release_path(node, self.config.get_move_count(node));
        let marker = fs::metadata(&path).map_err(ConfigError::wrap_io("read", &path))?;
        let file_id = format!(
            "{} {} {}",
            marker.ino(),
            marker.ctime(),
            marker.ctime_nsec()
        );
        // The length is constant, because an inventory may list the record.
        let content = format!("{}\n", Hash::digest(file_id.as_bytes()));
        Ok((path.with_file_name("verified"), content))
    }

    /// Durably records that this copy of the released data directory of `node` is complete.
    pub fn record_verified_copy(&self, node: NodeId) -> Result<(), ConfigError> {
        let (path, content) = self.create_verification_record(node)?;
        update_file(&path, content, PUBLIC_MODE)
    }

    /// Returns whether [`Self::record_verified_copy`] was called for this copy.
    pub fn is_copy_verified(&self, node: NodeId) -> Result<bool, ConfigError> {
        let (path, expected) = self.create_verification_record(node)?;
        Ok(fs::read_to_string(path).is_ok_and(|content| content == expected))
    }

    /// Says how the operator confirms that the data directory of `node` is current.
    pub fn describe_move_confirmation(&self, node: NodeId) -> String {
        let (path, move_count) = (
            self.get_move_count_path(node),
            self.config.get_move_count(node),
        );
        format!("write {move_count} to {}", path.display())
    }

    /// Fails if `node` may have run on another data directory since it used this one, or may still.
    pub fn check_move_count(&self, node: NodeId) -> Result<(), ConfigError> {
        let move_count = self.config.get_move_count(node);
        let stored_count = self.read_move_count(node)?;
        if stored_count > move_count || self.is_released(node, move_count.saturating_add(1))? {
            return Err(ConfigError::InvalidParameter(format!(
                "{} belongs to a move of {node} that this cluster.toml lacks; copy the current bundle \
                 to this host (the file `move_count` has {stored_count}, and cluster.toml has \
                 {move_count})",
                self.get_data_directory(node).display()
            )));
        }
        if stored_count < move_count.saturating_sub(1) {
            return Err(ConfigError::InvalidParameter(format!(
                "{} has move_count {stored_count}, but cluster.toml has {move_count}, so it may lack \
                 committed blocks; replace that directory with the one from the host where {node} ran \
                 last, or, if it is that one and no copy of it on another host can ever start, {}",
                self.get_data_directory(node).display(),
                self.describe_move_confirmation(node)
            )));
        }
        if stored_count < move_count && !self.is_released(node, move_count)? {
            return Err(ConfigError::InvalidParameter(format!(
                "the old process of {node} did not load move {move_count} before {} was copied, so it \
                 could still commit blocks; stop it, run `kiroa cluster --dir DIRECTORY release {node}` \
                 on the old host and copy the directory again, or, if that process can never start \
                 again and this copy is complete, {}",
                self.get_data_directory(node).display(),
                self.describe_move_confirmation(node)
            )));
        }
        Ok(())
    }
}
