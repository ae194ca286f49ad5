//! Syncs the files that an operator has copied to a host. `cp` and `rsync` leave them in the page
//! cache, and a node could not restart after a power loss.

use std::{fs::File, io};

use kiroa_types::NodeId;

use crate::{Cluster, ConfigError, cluster::CONFIG_FILE, tls::AUTHORITY_FILE};

impl Cluster {
    /// Syncs `cluster.toml`, the credentials and revocations of `node` and the directories that lead to them and to
    /// its data. It tries every path, and returns the first error.
    pub fn sync_node_files(&self, node: NodeId) -> Result<(), ConfigError> {
        let (credentials, data) = (
            self.get_credentials_directory(),
            self.get_data_directory(node),
        );
        let revocations = self.get_revocations_path(node);
        let paths = [
            credentials.join(AUTHORITY_FILE),
            credentials.join(format!("{node}.crt")),
            credentials.join(format!("{node}.key")),
            credentials,
            revocations.with_file_name(""),
            revocations,
            self.directory.join(CONFIG_FILE),
            data.with_file_name(""),
            self.directory.clone(),
            self.directory.join(".."),
        ];
        let results = paths.map(
            |path| match File::open(&path).and_then(|file| file.sync_all()) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                result => result.map_err(ConfigError::wrap_io("sync", &path)),
            },
        );
        results.into_iter().collect()
    }
}
