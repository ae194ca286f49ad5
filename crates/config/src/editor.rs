//! Changes to an existing cluster directory, which running nodes and clients then load.

mod credentials;
mod membership;
mod replicas;

use std::{
    fs::File,
    path::{Path, PathBuf},
};

pub use credentials::AUTHORITY_NAME;
use kiroa_types::HistoryId;
pub use membership::StatelessRole;

use crate::{
    ClientRole, Cluster, ClusterConfig, ConfigError, Identity,
    bundles::remove_node_credentials,
    cluster::CONFIG_FILE,
    files::{PUBLIC_MODE, lock_directory, remove_file, update_file},
};

/// Collects changes to a cluster directory. Nothing is written before [`Self::commit_changes`].
#[derive(Debug)]
pub struct ClusterEditor {
    cluster: Cluster,
    /// Path, content and mode.
    new_files: Vec<(PathBuf, String, u32)>,
    /// Whether [`Self::replace_host`] replaces a host with every replica that is not leaving.
    is_sole_host_replaced: bool,
    _lock: File,
}

fn reject<T>(detail: String) -> Result<T, ConfigError> {
    Err(ConfigError::InvalidParameter(detail))
}

impl ClusterEditor {
    /// Locks and reads `directory`, which must be the one that was created, not a bundle.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let directory = Cluster::open(directory)?.directory;
        let lock = lock_directory(&directory)?;
        let cluster = Cluster::open(directory)?;
        let has_node_key = |&node| cluster.has_credentials(Identity::Node(node));
        if !cluster.has_credentials(Identity::Client(ClientRole::Admin))
            || !cluster.config.nodes.keys().any(has_node_key)
        {
            return reject(format!(
                "{} lacks the keys of the admin or of the nodes; change the directory that `kiroa init` wrote, not a bundle",
                cluster.directory.display()
            ));
        }
        let mut editor = Self {
            cluster,
            new_files: Vec::new(),
            is_sole_host_replaced: false,
            _lock: lock,
        };
        editor.add_missing_authority()?;
        Ok(editor)
    }

    /// Returns the configuration with the changes so far.
    pub fn config(&self) -> &ClusterConfig {
        &self.cluster.config
    }

    /// Publishes the history of a recovery, whose first records have at least `min_tolerance`. Every
    /// voter of those records must have installed it.
    pub fn start_history(&mut self, history_id: HistoryId, min_tolerance: u16) {
        self.cluster.config.history_id = history_id;
        self.cluster.config.min_tolerance = min_tolerance;
    }

    /// Makes the nodes use `protocol_version` unless they use a later one. Every node must support it.
    pub fn raise_protocol_version(&mut self, protocol_version: u16) {
        let config = &mut self.cluster.config;
        config.protocol_version = config.protocol_version.max(protocol_version);
    }

    fn write_new_files(&mut self) -> Result<(), ConfigError> {
        (self.new_files.drain(..))
            .try_for_each(|(path, content, mode)| update_file(&path, content, mode))
    }

    /// Writes the next revision of `cluster.toml`, then the new credentials, then the bundles.
    ///
    /// In this order, an interruption leaves no certificate that a later revocation would miss.
    /// The next commit completes an interrupted one. The bundles get the revision even if it cannot
    /// issue a missing certificate.
    pub fn commit_changes(mut self) -> Result<Cluster, ConfigError> {
        self.rotate_superseded_keys()?;
        self.cluster.config.revision += 1;
        let text = self.cluster.config.to_toml();
        ClusterConfig::parse(&text).or_else(|error| reject(error.to_string()))?;
        self.write_authority_marker()?;
        self.write_client_markers()?;
        update_file(&self.cluster.directory.join(CONFIG_FILE), text, PUBLIC_MODE)?;
        self.write_new_files()?;
        remove_file(&self.get_authority_marker_path())?;
        let completion = self.issue_missing_certificates();
        self.write_new_files()?;
        if completion.is_ok() {
            self.remove_client_markers()?;
        }
        let cluster = self.cluster;
        for node in cluster.config.list_removed_nodes() {
            remove_node_credentials(&cluster.directory, node)?;
        }
        if cluster.has_host_bundles() {
            cluster.update_initial_bundles()?;
        }
        for (name, record) in &cluster.config.credentials {
            if record.role.is_some() {
                cluster.update_bundle(&cluster.get_client_bundle(name), &[])?;
            }
        }
        completion.map(|()| cluster)
    }
}
