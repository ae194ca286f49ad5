//! Assignment of nodes to hosts and ports.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, ToSocketAddrs},
};

use kiroa_types::{NodeId, Topology};
use rustls::pki_types::ServerName;

use crate::{ConfigError, NodeAddress, Zones, zones::split_host};

/// The port of the first node on each host. It is below every common ephemeral range.
pub const DEFAULT_BASE_PORT: u16 = 7400;

const LOOPBACK_HOST: &str = "127.0.0.1";

/// The hosts available to each role, each as `HOST` or `HOST@ZONE`. The default puts every node on loopback.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hosts {
    /// Hosts for every role whose own list is empty.
    pub shared: Vec<String>,
    /// Hosts for coordinators.
    pub coordinators: Vec<String>,
    /// Hosts for shards.
    pub shards: Vec<String>,
    /// Hosts for state nodes.
    pub state: Vec<String>,
}

impl Hosts {
    /// Returns the number of distinct hosts named.
    pub fn count_hosts(&self) -> usize {
        self.iter_hosts().collect::<BTreeSet<_>>().len()
    }

    fn iter_hosts(&self) -> impl Iterator<Item = &str> {
        self.iter_entries().map(|entry| split_host(entry).0)
    }

    /// Fails unless each host has one zone, or none has any.
    pub(crate) fn collect_zones(&self) -> Result<Zones, ConfigError> {
        let mut zones = Zones::default();
        for entry in self.iter_entries() {
            zones.add_host(entry)?;
        }
        zones
            .check_hosts(self.iter_hosts())
            .map_err(ConfigError::InvalidParameter)?;
        Ok(zones)
    }

    fn iter_entries(&self) -> impl Iterator<Item = &String> {
        [&self.shared, &self.coordinators, &self.shards, &self.state]
            .into_iter()
            .flatten()
    }

    fn list_candidates(&self, node: NodeId) -> Vec<&str> {
        let own = match node {
            NodeId::Coordinator(_) => &self.coordinators,
            NodeId::Shard(_) => &self.shards,
            NodeId::State { .. } => &self.state,
        };
        let entries = if own.is_empty() { &self.shared } else { own };
        match self.iter_hosts().next() {
            None => vec![LOOPBACK_HOST],
            Some(_) => entries.iter().map(|entry| split_host(entry).0).collect(),
        }
    }

    /// Gives each node the host of [`select_host`], and that host's next port.
    pub(crate) fn assign_addresses(
        &self,
        topology: Topology,
        base_port: u16,
    ) -> Result<BTreeMap<NodeId, NodeAddress>, ConfigError> {
        let reject = ConfigError::InvalidParameter;
        check_hosts(self.iter_hosts())?;
        let zones = self.collect_zones()?;
        let is_distributed = self.count_hosts() > 1;
        let mut host_nodes = HostNodes::new();
        let mut addresses = BTreeMap::new();
        for node in topology.list_nodes() {
            let candidates = self.list_candidates(node);
            let host = select_host(node, &candidates, is_distributed, &host_nodes, &zones)?;
            let port = usize::from(base_port) + host_nodes.get(host).map_or(0, Vec::len);
            let port = u16::try_from(port)
                .ok()
                .filter(|_| base_port > 0)
                .ok_or_else(|| {
                    reject(format!(
                        "base port {base_port} gives {node} port {port}, outside 1 to 65535"
                    ))
                })?;
            host_nodes.entry(host).or_default().push(node);
            addresses.insert(
                node,
                NodeAddress {
                    host: host.to_owned(),
                    port,
                },
            );
        }
        Ok(addresses)
    }
}

/// The nodes of each host.
pub(crate) type HostNodes<'a> = BTreeMap<&'a str, Vec<NodeId>>;

/// Returns the candidate with the fewest nodes of the role of `node`, then the fewest in total. A
/// replica or a coordinator first takes the zone with the fewest nodes that could stand in for it.
/// If the cluster `is_distributed`, replicas of one partition never share a host.
pub(crate) fn select_host<'a>(
    node: NodeId,
    candidates: &[&'a str],
    is_distributed: bool,
    host_nodes: &HostNodes<'_>,
    zones: &Zones,
) -> Result<&'a str, ConfigError> {
    let mut zone_counts = BTreeMap::<_, usize>::new();
    for (host, nodes) in host_nodes {
        let substitutes = nodes.iter().filter(|&&other| are_substitutes(node, other));
        *zone_counts.entry(zones.get_zone(host)).or_default() += substitutes.count();
    }
    let get_nodes = |host: &str| host_nodes.get(host).map_or(&[][..], Vec::as_slice);
    let compute_rank = |&host: &&str| {
        let zone_count = zone_counts.get(&zones.get_zone(host)).copied().unwrap_or(0);
        let role_count = count_same_role(get_nodes(host), node);
        match node {
            // Any shard can do all the work, and its speed depends on its host.
            NodeId::Shard(_) => [role_count, zone_count, get_nodes(host).len()],
            _ => [zone_count, role_count, get_nodes(host).len()],
        }
    };
    (candidates.iter().copied())
        .filter(|host| !is_distributed || !holds_same_partition(get_nodes(host), node))
        .min_by_key(compute_rank)
        .ok_or_else(|| {
            ConfigError::InvalidParameter(format!(
                "no host is available for {node}: its role has {} hosts, and replicas of one partition never share a host",
                candidates.len()
            ))
        })
}

/// Returns whether `host` resolves to an address of this machine, or the error of its lookup. The
/// result is false for this machine's public address behind NAT.
pub fn is_local_host(host: &str) -> io::Result<bool> {
    // A successful `bind` would show nothing, because `ip_nonlocal_bind` permits any address.
    let interfaces = if_addrs::get_if_addrs()?;
    let is_local = |ip: IpAddr| {
        ip.is_loopback() || ip.is_unspecified() || interfaces.iter().any(|it| it.ip() == ip)
    };
    let mut addresses = (host, 0).to_socket_addrs()?;
    Ok(addresses.any(|address| is_local(address.ip().to_canonical())))
}

/// Returns a text that is equal for all spellings of `host`.
pub(crate) fn normalize_host(host: &str) -> String {
    let host = host.trim_end_matches('.').to_ascii_lowercase();
    match host.parse::<IpAddr>() {
        Ok(address) => address.to_canonical().to_string(),
        Err(_) if host == "localhost" => LOOPBACK_HOST.to_owned(),
        Err(_) => host,
    }
}

/// Fails if one of `hosts` is invalid, or if two spellings name the same host.
pub(crate) fn check_hosts<'a>(hosts: impl Iterator<Item = &'a str>) -> Result<(), ConfigError> {
    let mut spellings = BTreeMap::new();
    for host in hosts {
        let first = *spellings.entry(normalize_host(host)).or_insert(host);
        let detail = if ServerName::try_from(host).is_err() {
            format!("host {host:?} is not an IP address or DNS name")
        } else if first != host {
            format!("{first:?} and {host:?} are the same host; use one spelling")
        } else {
            continue;
        };
        return Err(ConfigError::InvalidParameter(detail));
    }
    Ok(())
}

fn count_same_role(nodes: &[NodeId], node: NodeId) -> usize {
    let role = std::mem::discriminant(&node);
    nodes
        .iter()
        .filter(|&other| std::mem::discriminant(other) == role)
        .count()
}

/// Returns whether two nodes have one role and, if they are replicas, one partition.
fn are_substitutes(node: NodeId, other: NodeId) -> bool {
    std::mem::discriminant(&node) == std::mem::discriminant(&other)
        && node.get_partition_id() == other.get_partition_id()
}

pub(crate) fn holds_same_partition(nodes: &[NodeId], node: NodeId) -> bool {
    matches!(node, NodeId::State { .. }) && nodes.iter().any(|&other| are_substitutes(node, other))
}
