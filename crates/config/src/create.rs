//! Creation of a cluster directory and its bundles.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use kiroa_types::{Hash, Header, NodeId, Runtime, Topology};

use crate::{
    Cluster, ClusterConfig, ConfigError, Hosts, Identity, Tuning,
    authority::{Authority, PemPair},
    cluster::{CONFIG_FILE, CREDENTIALS_DIRECTORY, DATA_DIRECTORY, GENESIS_FILE},
    systemd,
};

const BUNDLES_DIRECTORY: &str = "bundles";
const PUBLIC_MODE: u32 = 0o644;
const PRIVATE_MODE: u32 = 0o600;

/// The parameters of a new cluster.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// The `Runtime::name` that every node must have.
    pub runtime: String,
    /// The node counts, from [`crate::build_topology`].
    pub topology: Topology,
    /// The hosts.
    pub hosts: Hosts,
    /// The port of the first node on each host; each further node takes the next one.
    pub base_port: u16,
    /// The header at which history starts.
    pub base: Header,
    /// Digest of the genesis, as the runtime defines it.
    pub genesis_digest: Hash,
    /// The content of `genesis.json`; `None` if the runtime has no such file.
    pub genesis_file: Option<Vec<u8>>,
    /// Overrides of default options.
    pub tuning: Tuning,
}

impl ClusterSpec {
    /// Describes a cluster on loopback, with default tuning and no genesis file, whose genesis has
    /// the state root `genesis_root`.
    pub fn new(
        runtime: &dyn Runtime,
        topology: Topology,
        base_port: u16,
        genesis_root: Hash,
    ) -> Self {
        Self {
            runtime: runtime.name().to_owned(),
            topology,
            hosts: Hosts::default(),
            base_port,
            base: Header::from_genesis_root(genesis_root),
            genesis_digest: genesis_root,
            genesis_file: None,
            tuning: Tuning::default(),
        }
    }

    /// Returns the error that [`write_cluster`] would return before it writes anything.
    pub fn check_preconditions(&self, directory: &Path) -> Result<(), ConfigError> {
        self.hosts.assign_addresses(self.topology, self.base_port)?;
        let names = [
            CONFIG_FILE,
            CREDENTIALS_DIRECTORY,
            DATA_DIRECTORY,
            BUNDLES_DIRECTORY,
        ];
        if let Some(path) = names
            .map(|name| directory.join(name))
            .into_iter()
            .find(|path| path.exists())
        {
            return Err(ConfigError::AlreadyExists(path));
        }
        let genesis_path = directory.join(GENESIS_FILE);
        match (&self.genesis_file, fs::read(&genesis_path)) {
            (Some(expected), Ok(existing)) if existing != *expected => {
                Err(ConfigError::AlreadyExists(genesis_path))
            }
            _ => Ok(()),
        }
    }
}

/// Writes a new cluster to `directory`, with a bundle for each host and one for clients if `spec`
/// names hosts. `prepare_data` initializes a node's data directory in the cluster or a bundle.
/// `cluster.toml` comes last, so an interrupted run leaves nothing that a node can start from.
pub fn write_cluster(
    directory: &Path,
    spec: &ClusterSpec,
    prepare_data: &dyn Fn(&Cluster, NodeId) -> io::Result<()>,
) -> Result<Cluster, ConfigError> {
    spec.check_preconditions(directory)?;
    let config = ClusterConfig {
        cluster_id: Hash(rand::random()),
        runtime: spec.runtime.clone(),
        genesis_digest: spec.genesis_digest,
        base: spec.base,
        topology: spec.topology,
        nodes: spec.hosts.assign_addresses(spec.topology, spec.base_port)?,
        tuning: spec.tuning.clone(),
    };
    let authority = Authority::generate(&config.cluster_id)?;
    let identities = spec
        .topology
        .list_nodes()
        .map(Identity::Node)
        .chain(Identity::CLIENTS);
    let issue = |identity| Ok((identity, authority.issue_certificate(identity)?));
    let writer = Writer {
        config: &config,
        genesis_file: spec.genesis_file.as_deref(),
        authority: authority.to_pem(),
        certificates: identities.map(issue).collect::<Result<_, ConfigError>>()?,
        prepare_data,
    };
    // Exclusive creation of the CA key stops the second of two concurrent runs.
    let authority_key_path = directory.join(CREDENTIALS_DIRECTORY).join("ca.key");
    write_file(
        &authority_key_path,
        &writer.authority.private_key,
        PRIVATE_MODE,
    )?;
    if spec.hosts.count_hosts() > 0 {
        writer.write_bundles(&directory.join(BUNDLES_DIRECTORY))?;
    }
    writer.write_directory(directory, |_| true)
}

struct Writer<'a> {
    config: &'a ClusterConfig,
    genesis_file: Option<&'a [u8]>,
    authority: PemPair,
    certificates: Vec<(Identity, PemPair)>,
    prepare_data: &'a dyn Fn(&Cluster, NodeId) -> io::Result<()>,
}

impl Writer<'_> {
    fn write_bundles(&self, directory: &Path) -> Result<(), ConfigError> {
        for host in self.config.list_hosts() {
            let (bundle, nodes) = (
                directory.join("hosts").join(host),
                self.config.list_host_nodes(host),
            );
            for &node in &nodes {
                let path = bundle.join(format!("systemd/kiroa-{node}.service"));
                write_file(&path, systemd::format_unit(node), PUBLIC_MODE)?;
            }
            self.write_directory(
                &bundle,
                |identity| matches!(identity, Identity::Node(node) if nodes.contains(&node)),
            )?;
        }
        let [admin, query] = Identity::CLIENTS;
        self.write_directory(&directory.join("client"), |identity| {
            [admin, query].contains(&identity)
        })?;
        self.write_directory(&directory.join("query"), |identity| identity == query)?;
        Ok(())
    }

    fn write_directory(
        &self,
        directory: &Path,
        is_included: impl Fn(Identity) -> bool,
    ) -> Result<Cluster, ConfigError> {
        let cluster = Cluster {
            directory: directory.to_owned(),
            config: self.config.clone(),
        };
        let credentials = cluster.get_credentials_directory();
        write_file(
            &credentials.join("ca.crt"),
            &self.authority.certificate,
            PUBLIC_MODE,
        )?;
        for (identity, pair) in self
            .certificates
            .iter()
            .filter(|entry| is_included(entry.0))
        {
            write_file(
                &credentials.join(format!("{identity}.crt")),
                &pair.certificate,
                PUBLIC_MODE,
            )?;
            write_file(
                &credentials.join(format!("{identity}.key")),
                &pair.private_key,
                PRIVATE_MODE,
            )?;
            if let Identity::Node(node) = *identity {
                let path = cluster.get_data_directory(node);
                fs::create_dir_all(&path)
                    .and_then(|()| (self.prepare_data)(&cluster, node))
                    .map_err(ConfigError::wrap_io("initialize", &path))?;
                sync_parent(&path)?;
            }
        }
        let genesis_path = cluster.get_genesis_path();
        if let Some(bytes) = self.genesis_file.filter(|_| !genesis_path.exists()) {
            write_file(&genesis_path, bytes, PUBLIC_MODE)?;
        }
        write_file(
            &directory.join(CONFIG_FILE),
            self.config.to_toml(),
            PUBLIC_MODE,
        )?;
        sync_parent(directory)?;
        Ok(cluster)
    }
}

/// Durably creates the file at `path`, which must not exist, and its parent directories.
fn write_file(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> Result<(), ConfigError> {
    let write = || {
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        let mut file = OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(mode)
            .open(path)?;
        file.write_all(content.as_ref())?;
        file.sync_all()
    };
    write().map_err(ConfigError::wrap_io("write", path))?;
    sync_parent(path)
}

fn sync_parent(path: &Path) -> Result<(), ConfigError> {
    fs::canonicalize(path)
        .and_then(|path| File::open(path.parent().unwrap_or(&path))?.sync_all())
        .map_err(ConfigError::wrap_io("sync the parent of", path))
}
