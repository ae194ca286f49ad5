//! The parts of a cluster directory that are copied to hosts and clients.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use kiroa_types::NodeId;

use crate::{
    Cluster, ConfigError, Holder, Identity,
    cluster::{BUNDLES_DIRECTORY, CONFIG_FILE, CREDENTIALS_DIRECTORY, DATA_DIRECTORY},
    files::{PRIVATE_MODE, PUBLIC_MODE, read_file, remove_file, update_file},
    systemd,
    tls::AUTHORITY_FILE,
};

impl Cluster {
    fn get_host_bundles_directory(&self) -> PathBuf {
        self.directory.join(BUNDLES_DIRECTORY).join("hosts")
    }

    /// Returns the bundle of `host`.
    pub fn get_host_bundle(&self, host: &str) -> PathBuf {
        self.get_host_bundles_directory().join(host)
    }

    /// Returns the bundle of the added client `name`.
    pub fn get_client_bundle(&self, name: &str) -> PathBuf {
        (self.directory.join(BUNDLES_DIRECTORY).join("clients")).join(name)
    }

    /// Returns the path of the key and certificate of `holder`, without their extension. The files
    /// of an added client have the name of its role, like those of any other bundle.
    pub(crate) fn get_holder_path(&self, holder: &Holder) -> PathBuf {
        let directory = match self.config.get_credential_record(&holder.name).role {
            Some(_) => &self.get_client_bundle(&holder.name),
            None => &self.directory,
        };
        (directory.join(CREDENTIALS_DIRECTORY)).join(holder.identity.to_string())
    }

    /// Returns whether nodes run from bundles rather than from this directory.
    pub fn has_host_bundles(&self) -> bool {
        let mut addresses = self.config.nodes.values();
        self.get_host_bundles_directory().exists()
            || addresses.any(|address| address.get_loopback_ip().is_none())
    }

    /// Lists the hosts that have a bundle in this directory, including those without a node.
    pub fn list_bundle_hosts(&self) -> Vec<String> {
        let entries = fs::read_dir(self.get_host_bundles_directory());
        (entries.into_iter().flatten().flatten())
            .filter(|entry| entry.path().is_dir())
            .filter_map(|entry| entry.file_name().into_string().ok())
            .collect()
    }

    /// Returns whether an interrupted change has left a bundle with an earlier revision.
    pub fn has_outdated_bundle(&self) -> bool {
        let directory = self.directory.join(BUNDLES_DIRECTORY);
        let hosts = self.list_bundle_hosts().into_iter();
        let clients = (self.config.credentials.iter()).filter(|(_, record)| record.role.is_some());
        (hosts.map(|host| self.get_host_bundle(&host)))
            .chain(["client", "query"].map(|name| directory.join(name)))
            .chain(clients.map(|(name, _)| self.get_client_bundle(name)))
            .filter_map(|bundle| Self::open(bundle).ok())
            .any(|bundle| bundle.config.revision < self.config.revision)
    }

    /// Lists the hosts of which this directory holds a node's key.
    pub fn list_keyed_hosts(&self) -> Vec<String> {
        let has_keys = |host: &&str| {
            let mut nodes = self.config.list_host_nodes(host).into_iter();
            nodes.any(|node| self.has_credentials(Identity::Node(node)))
        };
        let hosts = self.config.list_hosts().into_iter().filter(has_keys);
        hosts.map(str::to_owned).collect()
    }

    /// Writes the bundles of the hosts and of the clients `admin` and `query`, without data. A host
    /// that no longer has a node keeps its bundle, from which its nodes learn that they must stop.
    pub(crate) fn update_initial_bundles(&self) -> Result<(), ConfigError> {
        let existing = self.list_bundle_hosts();
        let current = self.config.list_hosts().into_iter().map(str::to_owned);
        for host in current.chain(existing).collect::<BTreeSet<_>>() {
            self.update_host_bundle(&host)?;
        }
        let (directory, clients) = (self.directory.join(BUNDLES_DIRECTORY), Identity::CLIENTS);
        self.update_bundle(&directory.join("client"), &clients)?;
        self.update_bundle(&directory.join("query"), &clients[1..])
    }

    fn update_host_bundle(&self, host: &str) -> Result<(), ConfigError> {
        let (bundle, nodes) = (
            self.get_host_bundle(host),
            self.config.list_host_nodes(host),
        );
        for node in [self.config.list_nodes(), self.config.list_removed_nodes()].concat() {
            let unit_path = bundle.join(format!("systemd/kiroa-{node}.service"));
            if nodes.contains(&node) {
                update_file(&unit_path, systemd::format_unit(node), PUBLIC_MODE)?;
            } else {
                remove_file(&unit_path)?;
                remove_node_credentials(&bundle, node)?;
            }
        }
        let data_path = bundle.join(DATA_DIRECTORY);
        kiroa_types::create_durable_directory(&data_path)
            .map_err(ConfigError::wrap_io("create", &data_path))?;
        let identities: Vec<_> = nodes.into_iter().map(Identity::Node).collect();
        self.update_bundle(&bundle, &identities)
    }

    /// Copies the authority, the credentials of `identities` and `cluster.toml` to `bundle`. An
    /// identity without a certificate is left out, so that it does not hold back a revocation.
    pub(crate) fn update_bundle(
        &self,
        bundle: &Path,
        identities: &[Identity],
    ) -> Result<(), ConfigError> {
        let source = self.get_credentials_directory();
        let is_issued = |identity: &&Identity| source.join(format!("{identity}.crt")).exists();
        let files = identities.iter().filter(is_issued).flat_map(|identity| {
            [
                (format!("{identity}.crt"), PUBLIC_MODE),
                (format!("{identity}.key"), PRIVATE_MODE),
            ]
        });
        for (name, mode) in files.chain([(AUTHORITY_FILE.to_owned(), PUBLIC_MODE)]) {
            let content = read_file(&source.join(&name))?;
            update_file(
                &bundle.join(CREDENTIALS_DIRECTORY).join(name),
                content,
                mode,
            )?;
        }
        self.copy_mempool_port(bundle)?;
        update_file(
            &bundle.join(CONFIG_FILE),
            self.config.to_toml(),
            PUBLIC_MODE,
        )
    }
}

pub(crate) fn remove_node_credentials(directory: &Path, node: NodeId) -> Result<(), ConfigError> {
    let credentials = directory.join(CREDENTIALS_DIRECTORY);
    remove_file(&credentials.join(format!("{node}.key")))?;
    remove_file(&credentials.join(format!("{node}.crt")))
}
