//! Creation of a cluster directory and its bundles.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Seek},
    path::{Path, PathBuf},
    sync::Arc,
};

use kiroa_types::{Hash, Header, HistoryId, NodeId, Rules, Runtime, Topology};

use crate::{
    AUTHORITY_NAME, ClientRole, Cluster, ClusterConfig, ConfigError, CredentialRecord, Holder,
    Hosts, TargetTable, Tuning,
    authority::{Authority, PemPair},
    cluster::{
        BUNDLES_DIRECTORY, CONFIG_FILE, CREDENTIALS_DIRECTORY, DATA_DIRECTORY, GENESIS_FILE,
    },
    files::{PRIVATE_MODE, PUBLIC_MODE, lock_directory, sync_parent, write_atomically, write_file},
    holder::check_client_name,
};

/// Marks an unfinished run, and becomes `cluster.toml` by the rename that finishes it.
const PARTIAL_CONFIG_FILE: &str = "cluster.toml.partial";
const CREATED_DIRECTORIES: [&str; 3] = [CREDENTIALS_DIRECTORY, DATA_DIRECTORY, BUNDLES_DIRECTORY];

/// The content of a file to write.
#[derive(Clone, Debug)]
pub enum FileContent {
    /// The bytes.
    Bytes(Vec<u8>),
    /// A regular file, which is copied from its start.
    File(Arc<File>),
}

impl From<String> for FileContent {
    fn from(text: String) -> Self {
        Self::Bytes(text.into())
    }
}

impl FileContent {
    fn open_reader(&self) -> io::Result<Box<dyn Read + '_>> {
        Ok(match self {
            Self::Bytes(bytes) => Box::new(&bytes[..]),
            Self::File(file) => {
                (&**file).rewind()?;
                Box::new(&**file)
            }
        })
    }

    fn is_equal_to(&self, path: &Path) -> io::Result<bool> {
        let compute_digest = |reader: &mut dyn Read| {
            io::Result::Ok(blake3::Hasher::new().update_reader(reader)?.finalize())
        };
        Ok(compute_digest(&mut self.open_reader()?)? == compute_digest(&mut File::open(path)?)?)
    }
}

/// The parameters of a new cluster.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// The `Runtime::name` that every node must have.
    pub runtime: String,
    /// See [`ClusterConfig::rules`].
    pub rules: Rules,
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
    pub genesis_file: Option<FileContent>,
    /// Overrides of default options.
    pub tuning: Tuning,
    /// The clients that get a bundle of their own, by name.
    pub clients: BTreeMap<String, ClientRole>,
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
            rules: runtime.get_rules(),
            topology,
            hosts: Hosts::default(),
            base_port,
            base: Header::from_genesis_root(genesis_root),
            genesis_digest: genesis_root,
            genesis_file: None,
            tuning: Tuning::default(),
            clients: BTreeMap::new(),
        }
    }

    /// Returns the error that [`write_cluster`] would return before it writes anything.
    pub fn check_preconditions(&self, directory: &Path) -> Result<(), ConfigError> {
        self.hosts.assign_addresses(self.topology, self.base_port)?;
        for name in self.clients.keys() {
            check_client_name(name)?;
        }
        let is_interrupted = directory.join(PARTIAL_CONFIG_FILE).exists();
        let directories = CREATED_DIRECTORIES.into_iter().filter(|_| !is_interrupted);
        let mut paths =
            ([CONFIG_FILE].into_iter().chain(directories)).map(|name| directory.join(name));
        if let Some(path) = paths.find(|path| path.exists()) {
            return Err(ConfigError::AlreadyExists(path));
        }
        let genesis_path = directory.join(GENESIS_FILE);
        if let Some(content) = self.genesis_file.as_ref().filter(|_| genesis_path.exists())
            && !(content.is_equal_to(&genesis_path))
                .map_err(ConfigError::wrap_io("read", &genesis_path))?
        {
            return Err(ConfigError::AlreadyExists(genesis_path));
        }
        Ok(())
    }
}

/// Writes a new cluster to `directory`, with a bundle for each host and one for clients if `spec`
/// names hosts. `prepare_data` initializes a node's data directory in the cluster or a bundle.
/// `cluster.toml` comes last, so an interrupted run leaves nothing that a node can start from, and
/// the next run replaces what it left.
pub fn write_cluster(
    directory: &Path,
    spec: &ClusterSpec,
    prepare_data: &dyn Fn(&Cluster, NodeId) -> io::Result<()>,
) -> Result<Cluster, ConfigError> {
    spec.hosts.assign_addresses(spec.topology, spec.base_port)?;
    let _lock = lock_directory(directory)?;
    spec.check_preconditions(directory)?;
    let cluster_id = Hash(rand::random());
    let create_record = |(name, &role): (&String, &ClientRole)| {
        let record = CredentialRecord {
            role: Some(role),
            ..CredentialRecord::default()
        };
        (name.clone(), record)
    };
    let config = ClusterConfig {
        cluster_id,
        history_id: HistoryId(cluster_id),
        protocol_version: kiroa_types::PROTOCOL_VERSION,
        runtime: spec.runtime.clone(),
        rules: spec.rules.clone(),
        genesis_digest: spec.genesis_digest,
        base: spec.base,
        topology: spec.topology,
        initial_replica_count: spec.topology.replica_count,
        targets: TargetTable::create_tables(spec.topology),
        parents: Vec::new(),
        splits: Vec::new(),
        min_tolerance: spec.topology.get_tolerance(),
        nodes: spec.hosts.assign_addresses(spec.topology, spec.base_port)?,
        zones: spec.hosts.collect_zones()?,
        tuning: spec.tuning.clone(),
        revision: 0,
        credentials: spec.clients.iter().map(create_record).collect(),
    };
    let mut cluster = Cluster {
        directory: directory.to_owned(),
        config,
    };
    begin_creation(directory)?;
    write_credentials(&mut cluster)?;
    for name in spec.clients.keys() {
        cluster.update_bundle(&cluster.get_client_bundle(name), &[])?;
    }
    let write_nodes = |directory: PathBuf, nodes: Vec<NodeId>| {
        let target = Cluster {
            directory,
            config: cluster.config.clone(),
        };
        write_data(&target, &nodes, spec.genesis_file.as_ref(), prepare_data)
    };
    if spec.hosts.count_hosts() > 0 {
        for host in cluster.config.list_hosts() {
            write_nodes(
                cluster.get_host_bundle(host),
                cluster.config.list_host_nodes(host),
            )?;
        }
        cluster.update_initial_bundles()?;
    }
    write_nodes(directory.to_owned(), cluster.config.list_nodes())?;
    let text = cluster.config.to_toml();
    write_atomically(&directory.join(CONFIG_FILE), text.as_bytes(), PUBLIC_MODE)?;
    Ok(cluster)
}

/// Durably marks `directory` as unfinished, and removes what an interrupted run created in it.
fn begin_creation(directory: &Path) -> Result<(), ConfigError> {
    write_file(
        &directory.join(PARTIAL_CONFIG_FILE),
        io::empty(),
        PUBLIC_MODE,
    )?;
    let paths = CREATED_DIRECTORIES.map(|name| directory.join(name));
    (paths.iter().filter(|path| path.exists()))
        .try_for_each(|path| fs::remove_dir_all(path).map_err(ConfigError::wrap_io("remove", path)))
}

/// Writes the credentials of a new cluster, and records the keys of its added clients.
fn write_credentials(cluster: &mut Cluster) -> Result<(), ConfigError> {
    let authority = Authority::generate(&cluster.config.cluster_id, 0)?;
    let write_pair = |path: PathBuf, pair: &PemPair| {
        let (certificate, key) = (pair.certificate.as_bytes(), pair.private_key.as_bytes());
        write_file(&path.with_extension("crt"), certificate, PUBLIC_MODE)?;
        write_file(&path.with_extension("key"), key, PRIVATE_MODE)
    };
    let authority_path = cluster.get_credentials_directory().join(AUTHORITY_NAME);
    write_pair(authority_path, &authority.to_pem())?;
    for holder in cluster.config.list_holders() {
        let pair = authority.issue_certificate(&holder)?;
        write_pair(cluster.get_holder_path(&holder), &pair)?;
        if let Some(record) = cluster.config.credentials.get_mut(&holder.name) {
            record.key = Holder::from_certificate(&pair.to_der_certificate()).and_then(|it| it.key);
        }
    }
    Ok(())
}

/// Writes the data directories of `nodes`, and the genesis file, to a cluster or a bundle.
fn write_data(
    cluster: &Cluster,
    nodes: &[NodeId],
    genesis_file: Option<&FileContent>,
    prepare_data: &dyn Fn(&Cluster, NodeId) -> io::Result<()>,
) -> Result<(), ConfigError> {
    for &node in nodes {
        let path = cluster.get_data_directory(node);
        kiroa_types::create_durable_directory(&path)
            .and_then(|()| prepare_data(cluster, node))
            .map_err(ConfigError::wrap_io("initialize", &path))?;
    }
    let path = cluster.get_genesis_path();
    if let Some(content) = genesis_file.filter(|_| !path.exists()) {
        let reader = (content.open_reader()).map_err(ConfigError::wrap_io("write", &path))?;
        write_atomically(&path, reader, PUBLIC_MODE)?;
    }
    sync_parent(&cluster.directory)
}
