//! `cluster.toml` and the paths of a cluster directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
};

use kiroa_types::{
    ClusterMembers, DEFAULT_PROTOCOL_VERSION, Hash, Header, HistoryId, NodeId, Partitioning, Rules,
    Topology,
    limits::{MAX_PARTITIONS, MAX_SHARDS},
};
use serde::{Deserialize, Serialize};

use crate::{
    AUTHORITY_NAME, ConfigError, CredentialRecord, Credentials, Holder, Identity, TargetTable,
    Tuning, Zones, holder::check_client_name, placement::normalize_host, tls::AUTHORITY_FILE,
};

/// The latest version of the `cluster.toml` format.
pub const CONFIG_VERSION: u32 = 3;

pub(crate) const CONFIG_FILE: &str = "cluster.toml";
pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const CREDENTIALS_DIRECTORY: &str = "credentials";
pub(crate) const BUNDLES_DIRECTORY: &str = "bundles";
pub(crate) const DATA_DIRECTORY: &str = "data";

const MAX_REPLICAS: usize = 9;
const MAX_COORDINATORS: usize = 16;

/// Validates the node counts.
pub fn build_topology(
    coordinator_count: u16,
    shard_count: u16,
    partition_count: u16,
    replica_count: u16,
) -> Result<Topology, ConfigError> {
    for (name, count, limit) in [
        ("coordinators", coordinator_count, MAX_COORDINATORS),
        ("shards", shard_count, MAX_SHARDS),
        ("replicas", replica_count, MAX_REPLICAS),
    ] {
        if !(1..=limit).contains(&count.into()) {
            return Err(ConfigError::InvalidParameter(format!(
                "{name} must be from 1 to {limit}, not {count}"
            )));
        }
    }
    let partitioning = Partitioning::new(partition_count.into()).ok_or_else(|| {
        ConfigError::InvalidParameter(format!(
            "partitions must be a power of two from 1 to {MAX_PARTITIONS}, not {partition_count}"
        ))
    })?;
    Ok(Topology {
        coordinator_count,
        shard_count,
        partitioning,
        replica_count,
    })
}

/// The one TCP endpoint on which a node serves peers, gRPC and metrics.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    /// An IP address or DNS name.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

impl NodeAddress {
    /// Returns the host if it is a loopback address.
    pub fn get_loopback_ip(&self) -> Option<IpAddr> {
        (normalize_host(&self.host).parse().ok()).filter(IpAddr::is_loopback)
    }

    /// Returns the address to bind: the host if it is a loopback address, else every interface.
    /// A name may have addresses of either family, so it gets the IPv6 wildcard.
    pub fn get_listen_address(&self) -> SocketAddr {
        let wildcard = match normalize_host(&self.host).parse::<Ipv4Addr>() {
            Ok(_) => Ipv4Addr::UNSPECIFIED.into(),
            Err(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(self.get_loopback_ip().unwrap_or(wildcard), self.port)
    }
}

impl fmt::Display for NodeAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(formatter, "[{}]:{}", self.host, self.port),
            false => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

/// The validated content of `cluster.toml`.
#[derive(Clone, Debug, PartialEq)]
pub struct ClusterConfig {
    /// Random identifier, which binds data directories to the cluster.
    pub cluster_id: Hash,
    /// The history to which nodes and clients belong. Each recovery replaces it.
    pub history_id: HistoryId,
    /// The version of what the nodes send and store. Only the end of an upgrade raises it.
    pub protocol_version: u16,
    /// The `Runtime::name` that every node must have.
    pub runtime: String,
    /// The schedule that `kiroa node` gives the ledger at its start. Other runtimes have their own.
    pub rules: Rules,
    /// Digest of the genesis, as the runtime defines it.
    pub genesis_digest: Hash,
    /// The header at which the cluster's history starts.
    pub base: Header,
    /// The node counts, which include the coordinators and shards that were removed.
    pub topology: Topology,
    /// The number of replicas at the cluster's creation. A data directory without a membership
    /// record implies those voters.
    pub initial_replica_count: u16,
    /// The replicas of each partition.
    pub targets: Vec<TargetTable>,
    /// During a split, the replicas of the previous layout. Otherwise empty.
    pub parents: Vec<TargetTable>,
    /// For each earlier layout, the oldest first, the highest `next_replica` of its partitions.
    pub splits: Vec<u16>,
    /// As [`kiroa_types::ClusterMembers::min_tolerance`].
    pub min_tolerance: u16,
    /// The address of every current node.
    pub nodes: BTreeMap<NodeId, NodeAddress>,
    /// The zones of the hosts.
    pub zones: Zones,
    /// Overrides of default options.
    pub tuning: Tuning,
    /// The number of changes to the nodes and credentials since the cluster's creation.
    pub revision: u64,
    /// The credentials that were added, rotated or revoked, by name.
    pub credentials: BTreeMap<String, CredentialRecord>,
}

#[derive(Deserialize)]
struct VersionProbe {
    version: u32,
}

/// The optional keys are those that version 3 added.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    version: u32,
    #[serde(default)]
    revision: u64,
    cluster_id: Hash,
    history_id: Option<HistoryId>,
    protocol: Option<u16>,
    #[serde(default = "get_default_runtime")]
    runtime: String,
    rules: Option<String>,
    genesis_digest: Hash,
    coordinators: u16,
    shards: u16,
    partitions: u16,
    replicas: u16,
    initial_replicas: Option<u16>,
    min_tolerance: Option<u16>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    splits: Vec<u16>,
    base: Header,
    targets: Option<Vec<TargetTable>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    parents: Vec<TargetTable>,
    #[serde(default, skip_serializing_if = "Tuning::is_empty")]
    tuning: Tuning,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    credentials: BTreeMap<String, CredentialRecord>,
    #[serde(default, skip_serializing_if = "Zones::is_empty")]
    zones: Zones,
    /// Ends with the state nodes, which are required, so a truncated file is invalid.
    nodes: BTreeMap<String, NodeAddress>,
}

fn get_default_runtime() -> String {
    "kiroa-ledger".to_owned()
}

impl ClusterConfig {
    pub(crate) fn parse(text: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let VersionProbe { version } = toml::from_str(text)?;
        if !(1..=CONFIG_VERSION).contains(&version) {
            Err(format!(
                "it has version {version}, but this build reads versions 1 to {CONFIG_VERSION}"
            ))?;
        }
        let mut file: ConfigFile = toml::from_str(text)?;
        let count_members = |prefix, id_count| {
            let names = file.nodes.keys().filter(|name| name.starts_with(prefix));
            match version {
                1 => id_count,
                _ => names.count().try_into().unwrap_or(u16::MAX),
            }
        };
        let topology = Topology {
            coordinator_count: file.coordinators,
            shard_count: file.shards,
            ..build_topology(
                count_members("coordinator-", file.coordinators),
                count_members("shard-", file.shards),
                file.partitions,
                file.replicas,
            )?
        };
        let new_keys = [
            file.initial_replicas.is_some(),
            file.min_tolerance.is_some(),
            file.targets.is_some(),
        ];
        if new_keys != [version >= 3; 3] {
            Err(
                "initial_replicas, min_tolerance and [[targets]] are required from version 3 on, and unknown before",
            )?;
        }
        let mut config = Self {
            cluster_id: file.cluster_id,
            history_id: file.history_id.unwrap_or(HistoryId(file.cluster_id)),
            protocol_version: file.protocol.unwrap_or(DEFAULT_PROTOCOL_VERSION),
            runtime: file.runtime,
            rules: file
                .rules
                .as_deref()
                .map_or(Ok(Rules::default()), str::parse)?,
            genesis_digest: file.genesis_digest,
            base: file.base,
            topology,
            initial_replica_count: file.initial_replicas.unwrap_or(file.replicas),
            targets: file
                .targets
                .unwrap_or_else(|| TargetTable::create_tables(topology)),
            min_tolerance: file.min_tolerance.unwrap_or(topology.get_tolerance()),
            parents: file.parents,
            splits: file.splits,
            nodes: BTreeMap::new(),
            zones: file.zones,
            tuning: file.tuning,
            revision: file.revision,
            credentials: file.credentials,
        };
        config.check_targets()?;
        let names = ClusterMembers {
            targets: config.list_members().targets,
            parents: config.list_members().parents,
            ..ClusterMembers::new(topology)
        };
        let mut addresses = BTreeSet::new();
        for node in names.list_nodes() {
            let address = file.nodes.remove(&node.to_string());
            if address.is_none() && version > 1 && !matches!(node, NodeId::State { .. }) {
                continue;
            }
            let address = address.ok_or_else(|| format!("[nodes.{node}] is missing"))?;
            if !addresses.insert(address.clone()) {
                Err(format!(
                    "{node} shares the address {address} with another node"
                ))?;
            }
            config.nodes.insert(node, address);
        }
        if let Some(name) = file.nodes.keys().next() {
            Err(format!("[nodes.{name}] is outside the node counts"))?;
        }
        for (name, record) in &config.credentials {
            record.role.map(|_| check_client_name(name)).transpose()?;
        }
        config.zones.check_hosts(config.list_hosts().into_iter())?;
        config.verify_checksum(text)?;
        Ok(config)
    }

    /// Returns the text of `cluster.toml`.
    pub fn to_toml(&self) -> String {
        let nodes = self.nodes.iter();
        let file = ConfigFile {
            version: CONFIG_VERSION,
            revision: self.revision,
            credentials: self.credentials.clone(),
            cluster_id: self.cluster_id,
            history_id: self.get_recovered_history_id(),
            protocol: self.get_later_protocol_version(),
            runtime: self.runtime.clone(),
            rules: (self.rules != Rules::default()).then(|| self.rules.to_string()),
            genesis_digest: self.genesis_digest,
            coordinators: self.topology.coordinator_count,
            shards: self.topology.shard_count,
            partitions: self.topology.partitioning.partition_count(),
            replicas: self.topology.replica_count,
            initial_replicas: Some(self.initial_replica_count),
            min_tolerance: Some(self.min_tolerance),
            base: self.base,
            targets: Some(self.targets.clone()),
            parents: self.parents.clone(),
            splits: self.splits.clone(),
            zones: self.zones.clone(),
            tuning: self.tuning.clone(),
            nodes: nodes
                .map(|(node, address)| (node.to_string(), address.clone()))
                .collect(),
        };
        let body = toml::to_string(&file).expect("every field has a TOML representation");
        self.format_checksum_lines() + &body
    }

    /// Returns `None` in the first history, whose id is the cluster id and is not written again.
    pub fn get_recovered_history_id(&self) -> Option<HistoryId> {
        Some(self.history_id).filter(|id| id.0 != self.cluster_id)
    }

    /// Returns `None` for the default version, which is not written.
    pub(crate) fn get_later_protocol_version(&self) -> Option<u16> {
        Some(self.protocol_version).filter(|&version| version != DEFAULT_PROTOCOL_VERSION)
    }

    /// Lists the current nodes: coordinators, then shards, then state nodes.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().collect()
    }

    /// Lists the ids of the current coordinators.
    pub fn list_coordinators(&self) -> Vec<u16> {
        let ids = 0..self.topology.coordinator_count;
        (ids.filter(|&id| self.nodes.contains_key(&NodeId::Coordinator(id)))).collect()
    }

    /// Lists the ids of the current shards.
    pub fn list_shards(&self) -> Vec<u16> {
        let ids = 0..self.topology.shard_count;
        (ids.filter(|&id| self.nodes.contains_key(&NodeId::Shard(id)))).collect()
    }

    /// Returns the record of the node, client or authority `name`.
    pub fn get_credential_record(&self, name: &str) -> CredentialRecord {
        self.credentials.get(name).copied().unwrap_or_default()
    }

    /// Lists the holder of the latest certificate of each node and client.
    pub fn list_holders(&self) -> Vec<Holder> {
        let identities = self.nodes.keys().copied().map(Identity::Node);
        let initial = (identities.chain(Identity::CLIENTS)).map(|it| (it, it.to_string()));
        let added = (self.credentials.iter())
            .filter_map(|(name, record)| Some((Identity::Client(record.role?), name.clone())));
        let create_holder = |(identity, name): (_, String)| Holder {
            identity,
            generation: self.get_credential_record(&name).generation,
            authority_generation: self.get_credential_record(AUTHORITY_NAME).generation,
            key: self.get_credential_record(&name).key,
            name,
        };
        initial.chain(added).map(create_holder).collect()
    }

    /// Lists the distinct hosts.
    pub fn list_hosts(&self) -> BTreeSet<&str> {
        self.nodes
            .values()
            .map(|address| address.host.as_str())
            .collect()
    }

    /// Lists the nodes on `host`.
    pub fn list_host_nodes(&self, host: &str) -> Vec<NodeId> {
        let entries = self
            .nodes
            .iter()
            .filter(|(_, address)| address.host == host);
        entries.map(|(&node, _)| node).collect()
    }
}

/// A cluster directory or one of its bundles.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// The directory that holds `cluster.toml`.
    pub directory: PathBuf,
    /// The content of `cluster.toml`.
    pub config: ClusterConfig,
}

impl Cluster {
    /// Reads and validates `directory/cluster.toml`.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let directory = directory.as_ref().to_owned();
        let path = directory.join(CONFIG_FILE);
        let text = std::fs::read_to_string(&path).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => ConfigError::NotInitialized(path.clone()),
            _ => ConfigError::wrap_io("read", &path)(error),
        })?;
        let config =
            ClusterConfig::parse(&text).map_err(|error| ConfigError::reject_file(&path, error))?;
        Ok(Self { directory, config })
    }

    /// Returns the address of `node`, or an error if the cluster has no such node.
    pub fn get_address(&self, node: NodeId) -> Result<&NodeAddress, ConfigError> {
        self.config.nodes.get(&node).ok_or_else(|| {
            let path = self.directory.join(CONFIG_FILE);
            ConfigError::InvalidParameter(format!("{} has no node {node}", path.display()))
        })
    }

    /// Returns the path of the genesis file.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE)
    }

    /// Returns the data directory of `node`.
    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join(DATA_DIRECTORY).join(node.to_string())
    }

    /// Returns the directory of certificates and keys.
    pub fn get_credentials_directory(&self) -> PathBuf {
        self.directory.join(CREDENTIALS_DIRECTORY)
    }

    /// Returns whether this directory holds the private key of `identity`.
    pub fn has_credentials(&self, identity: Identity) -> bool {
        self.get_credentials_directory()
            .join(format!("{identity}.key"))
            .exists()
    }

    /// Reads the credentials of `identity`, and fails if they are revoked.
    pub fn load_credentials(&self, identity: Identity) -> Result<Credentials, ConfigError> {
        let credentials = Credentials::load(&self.get_credentials_directory(), identity)?
            .apply_revocations(&self.config);
        let path = (self.get_credentials_directory()).join(format!("{identity}.crt"));
        let holder = credentials.holder();
        credentials.check_holder(holder).map_err(|error| {
            let (record, detail) = (
                self.config.get_credential_record(&holder.name),
                error.to_string(),
            );
            let is_replaced = holder.generation < record.generation
                || record.revokes(holder.generation, holder.key);
            match is_replaced && !record.is_revoked() {
                true => ConfigError::IncompleteCredentials { path, detail },
                false => ConfigError::InvalidFile { path, detail },
            }
        })?;
        Ok(credentials)
    }

    /// Fails if `cluster.toml` names a later authority or certificate than `credentials` have, as
    /// it does after an interrupted copy.
    pub fn check_credentials_current(&self, credentials: &Credentials) -> Result<(), ConfigError> {
        let holder = credentials.holder();
        let files = [
            (
                AUTHORITY_NAME,
                AUTHORITY_FILE.to_owned(),
                credentials.find_latest_authority(),
            ),
            (
                &holder.name,
                format!("{}.crt", holder.identity),
                holder.generation,
            ),
        ];
        for (name, file, generation) in files {
            let expected = self.config.get_credential_record(name).generation;
            if generation < expected {
                return Err(ConfigError::reject_file(
                    &self.get_credentials_directory().join(file),
                    format!(
                        "it has generation {generation}, but cluster.toml has generation {expected} of {name}"
                    ),
                ));
            }
        }
        Ok(())
    }
}
