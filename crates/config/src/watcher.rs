//! Detects changes to a cluster directory or a bundle.

use std::{fs, time::Duration};

use kiroa_types::{HistoryId, NodeId};

use crate::{
    Cluster, ClusterConfig, ConfigError, CredentialRecord, Credentials, Identity,
    cluster::CONFIG_FILE, tls::AUTHORITY_FILE,
};

/// The interval at which nodes and clients read their directory.
pub const RELOAD_INTERVAL: Duration = Duration::from_millis(250);

/// A valid successor of the loaded `cluster.toml`.
#[derive(Debug)]
pub struct DirectoryChange {
    /// The new content.
    pub cluster: Cluster,
    /// [`ClusterConfig::compute_digest`] of the file, without the records that `cluster` retains.
    pub digest: u64,
    /// An error is usual while files are being copied, and for a node that was removed or moved.
    /// The revocations of `cluster` apply in either case.
    pub credentials: Result<Credentials, ConfigError>,
}

/// Reloads the files that one identity needs.
#[derive(Debug)]
pub struct DirectoryWatcher {
    loaded: Cluster,
    identity: Identity,
    /// The contents before the last successful load; `None` for a file that was unreadable.
    loaded_files: [Option<Vec<u8>>; 4],
    /// The history of the last valid `cluster.toml`, if that was of another cluster.
    foreign_history_id: Option<HistoryId>,
}

impl DirectoryWatcher {
    /// Watches the directory of `loaded`. The first poll reports a change.
    pub fn new(loaded: Cluster, identity: Identity) -> Self {
        Self {
            loaded,
            identity,
            loaded_files: Default::default(),
            foreign_history_id: None,
        }
    }

    /// Returns the history that the directory named at the last poll. After a restore it is that of
    /// another cluster, whose `cluster.toml` is no successor and is never loaded.
    pub fn get_history_id(&self) -> HistoryId {
        (self.foreign_history_id).unwrap_or(self.loaded.config.history_id)
    }

    /// Makes the next poll report the files again, after the caller could not apply them.
    pub fn forget_files(&mut self) {
        self.loaded_files = Default::default();
    }

    /// Returns `None` if the files are those of the last successful load. After an error, each poll
    /// tries again.
    pub fn poll_change(&mut self) -> Result<Option<DirectoryChange>, ConfigError> {
        let (credentials, identity) = (self.loaded.get_credentials_directory(), self.identity);
        let files = [
            self.loaded.directory.join(CONFIG_FILE),
            credentials.join(AUTHORITY_FILE),
            credentials.join(format!("{identity}.crt")),
            credentials.join(format!("{identity}.key")),
        ]
        .map(|path| fs::read(path).ok());
        if files[0].is_some() && files == self.loaded_files {
            return Ok(None);
        }
        self.forget_files();
        let next = Cluster::open(&self.loaded.directory)?;
        let is_foreign = next.config.cluster_id != self.loaded.config.cluster_id;
        self.foreign_history_id = is_foreign.then_some(next.config.history_id);
        let digest = next.config.compute_digest();
        let cluster = self.loaded.accept_successor(next)?;
        let credentials = cluster.load_credentials(identity);
        self.loaded = cluster.clone();
        if credentials.is_ok() {
            self.loaded_files = files;
        }
        Ok(Some(DirectoryChange {
            cluster,
            digest,
            credentials,
        }))
    }
}

impl Cluster {
    /// Reads `cluster.toml` again, and fails if it undoes a change that `self` has.
    pub fn open_successor(&self) -> Result<Self, ConfigError> {
        self.accept_successor(Self::open(&self.directory)?)
    }

    fn accept_successor(&self, mut next: Self) -> Result<Self, ConfigError> {
        // An earlier build's `cluster remove` deletes the node's record. To refuse that file would
        // also refuse every later revocation.
        for node in next.config.list_removed_nodes() {
            if let Some(loaded) = self.config.credentials.get(&node.to_string()) {
                let record = next.config.credentials.entry(node.to_string()).or_default();
                record.min_generation = record.min_generation.max(loaded.min_generation);
                record.generation = record.generation.max(loaded.generation);
            }
        }
        check_successor(&self.config, &next.config).map_err(|detail| {
            ConfigError::reject_file(&self.directory.join(CONFIG_FILE), detail)
        })?;
        Ok(next)
    }
}

fn check_successor(loaded: &ClusterConfig, next: &ClusterConfig) -> Result<(), String> {
    let list_constants = |config: &ClusterConfig| {
        let layout = (config.count_partitions(0), config.initial_replica_count);
        let origin = (config.genesis_digest, config.base);
        (config.cluster_id, config.runtime.clone(), origin, layout)
    };
    let is_reused = |node: &NodeId| next.nodes.contains_key(node);
    let is_restored = |(name, record): &(&String, &CredentialRecord)| {
        let next = next.get_credential_record(name);
        record.revokes(next.min_generation, next.min_key)
    };
    // A revocation covers only the names and generations that its file has.
    let is_omitted = |(name, record): &(&String, &CredentialRecord)| {
        (next.credentials.get(*name)).is_none_or(|it| it.generation < record.generation)
    };
    if list_constants(loaded) != list_constants(next) {
        Err(
            "its cluster_id, runtime, genesis_digest, base, partitions or initial_replicas changed"
                .into(),
        )
    } else if next.revision < loaded.revision {
        Err(format!(
            "it has revision {}, but revision {} was loaded",
            next.revision, loaded.revision
        ))
    } else if !next.splits.starts_with(&loaded.splits) {
        Err("it lacks a split of the partitions that was loaded".into())
    } else if let Some(node) = loaded.list_removed_nodes().into_iter().find(is_reused) {
        Err(format!("{node} was removed, and ids are never reused"))
    } else if next.protocol_version < loaded.protocol_version {
        Err(format!(
            "it has protocol {}, but the upgrade to protocol {} was finalized",
            next.protocol_version, loaded.protocol_version
        ))
    } else if let Some((name, record)) = loaded.credentials.iter().find(is_restored) {
        Err(format!(
            "it lacks the revocation of the credentials of {name} before its key of generation {}",
            record.min_generation
        ))
    } else if let Some((name, record)) = loaded.credentials.iter().find(is_omitted) {
        Err(format!(
            "it lacks generation {} of {name}, so it is from an older copy of the cluster directory \
             (see \"Rotate or revoke credentials\" in docs/operations.md)",
            record.generation
        ))
    } else {
        Ok(())
    }
}
