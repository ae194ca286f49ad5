//! Adding, removing and moving nodes.

use std::collections::BTreeMap;

use kiroa_types::NodeId;

use super::{ClusterEditor, reject};
use crate::{
    ClusterConfig, ConfigError, Holder, Identity, NodeAddress,
    placement::{check_hosts, holds_same_partition},
};

/// The roles whose nodes can be added and removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatelessRole {
    /// A standby coordinator.
    Coordinator,
    /// A shard.
    Shard,
}

impl ClusterConfig {
    /// Returns a node that serves its probes on `port` of `host`, or listens where `node` then would.
    fn find_probe_conflict(&self, node: NodeId, host: &str, port: u16) -> Option<NodeId> {
        let mut settings = self.tuning.iter_settings();
        let (_, text) = settings.find(|(name, _)| name == "health.port_offset")?;
        let offset = text.parse().ok().filter(|&it: &u16| it > 0)?;
        let mut others = self.nodes.iter().filter(|&(&other, _)| other != node);
        let other = others.find(|(_, it)| it.host == host && it.port.abs_diff(port) == offset);
        other.map(|(&other, _)| other)
    }
}

impl ClusterEditor {
    /// Without `port`, selects the one after the host's highest, or the cluster's lowest. It skips
    /// the port of the mempool.
    fn place_node(
        &mut self,
        node: NodeId,
        host: &str,
        port: Option<u16>,
    ) -> Result<(), ConfigError> {
        let config = &self.cluster.config;
        let list_ports = || config.nodes.values().map(|address| address.port);
        let host_addresses = config.nodes.values().filter(|address| address.host == host);
        let default_port = match host_addresses.map(|address| address.port).max() {
            Some(highest) => highest.checked_add(1),
            None => list_ports().min(),
        };
        let mempool_port = self.cluster.read_mempool_port();
        let is_free = |&port: &u16| {
            Some(port) != mempool_port && config.find_probe_conflict(node, host, port).is_none()
        };
        let default_port = default_port.and_then(|first| (first..=u16::MAX).find(is_free));
        let Some(port) = port.or(default_port).filter(|&port| port > 0) else {
            return reject(format!("{node} needs a port from 1 to 65535 on {host}"));
        };
        let address = NodeAddress {
            host: host.to_owned(),
            port,
        };
        if Some(port) == mempool_port && address.get_loopback_ip().is_some() {
            return reject(format!(
                "{node} cannot have port {port}, which is the mempool's"
            ));
        }
        if let Some(other) = config.find_probe_conflict(node, host, port) {
            return reject(format!(
                "{node} cannot have port {port}, which differs from that of {other} by health.port_offset"
            ));
        }
        let mut others = config.clone();
        others.nodes.remove(&node);
        check_hosts(others.list_hosts().into_iter().chain([host]))?;
        let hosts = others.list_hosts().into_iter().chain([host]);
        config.zones.check_hosts(hosts).or_else(reject)?;
        let is_local = |address: &NodeAddress| address.get_loopback_ip().is_some();
        if (others.nodes.values()).all(|other| is_local(other) != is_local(&address)) {
            return reject(format!(
                "{node} could not connect from {host}: either all nodes have loopback addresses, or none"
            ));
        }
        let state_nodes = config.list_state_nodes();
        let is_distributed = !self.is_sole_host_replaced
            && state_nodes.iter().any(|it| config.nodes[it].host != host);
        if is_distributed && holds_same_partition(&others.list_remaining_host_nodes(host), node) {
            return reject(format!(
                "{host} has another replica of the partition of {node}, and replicas never share a host"
            ));
        }
        self.cluster.config.nodes.insert(node, address);
        Ok(())
    }

    /// Adds the address and the first certificate of `node`.
    pub(super) fn create_node(
        &mut self,
        node: NodeId,
        host: &str,
        port: Option<u16>,
    ) -> Result<(), ConfigError> {
        self.place_node(node, host, port)?;
        self.issue_certificate(&Holder::from_identity(Identity::Node(node)))
            .map(drop)
    }

    /// Records the zone of `entry`, which is `HOST` or `HOST@ZONE`, and returns its host. `None`
    /// selects the cluster's only host.
    pub(super) fn resolve_host(&mut self, entry: Option<&str>) -> Result<String, ConfigError> {
        let host = entry
            .map(|it| self.cluster.config.zones.add_host(it))
            .transpose()?;
        match (host, &Vec::from_iter(self.cluster.config.list_hosts())[..]) {
            (Some(host), _) | (None, &[host]) => Ok(host.to_owned()),
            _ => reject("the cluster has several hosts, so the new node needs one".into()),
        }
    }

    /// Adds a node with an id that was never used, and returns its name. `host` is optional in a
    /// cluster that has only one.
    pub fn add_node(
        &mut self,
        role: StatelessRole,
        host: Option<&str>,
        port: Option<u16>,
    ) -> Result<NodeId, ConfigError> {
        let host = self.resolve_host(host)?;
        let topology = &mut self.cluster.config.topology;
        let (node, id_count) = match role {
            StatelessRole::Coordinator => (
                NodeId::Coordinator(topology.coordinator_count),
                &mut topology.coordinator_count,
            ),
            StatelessRole::Shard => (
                NodeId::Shard(topology.shard_count),
                &mut topology.shard_count,
            ),
        };
        let Some(next_id) = id_count.checked_add(1) else {
            return reject(format!("the ids end before {node}, and are never reused"));
        };
        *id_count = next_id;
        self.create_node(node, &host, port)?;
        Ok(node)
    }

    /// Removes a shard, a coordinator, a spare, or a replica whose partition has a spare. Its
    /// revocations stay.
    pub fn remove_node(&mut self, node: NodeId) -> Result<(), ConfigError> {
        self.cluster.get_address(node)?;
        let config = &mut self.cluster.config;
        let remaining_count = match node {
            NodeId::Coordinator(_) => config.list_coordinators().len() - 1,
            NodeId::Shard(_) => config.list_shards().len() - 1,
            NodeId::State { partition, replica } => {
                return self.remove_replica(partition, replica, drop).map(drop);
            }
        };
        if remaining_count == 0 {
            return reject(format!("{node} is the last node of its role"));
        }
        config.nodes.remove(&node);
        Ok(())
    }

    /// Moves `node` to another address, and returns its name there. `None` keeps the host.
    ///
    /// A replica is replaced by one with a new name. Any other node gets new credentials, so that a
    /// process at the old address cannot take part under the same name.
    pub fn move_node(
        &mut self,
        node: NodeId,
        host: Option<&str>,
        port: Option<u16>,
    ) -> Result<NodeId, ConfigError> {
        let previous = self.cluster.get_address(node)?.clone();
        let host = self
            .cluster
            .config
            .zones
            .add_host(host.unwrap_or(&previous.host))?;
        if host == previous.host && port == Some(previous.port) {
            return reject(format!("{node} already has the address {previous}"));
        }
        if let NodeId::State { partition, replica } = node {
            let replica = self.move_replica(partition, replica, host, port)?;
            return Ok(NodeId::State { partition, replica });
        }
        self.place_node(node, host, port)?;
        self.revoke_credentials(&node.to_string())?;
        self.rotate_credentials(&node.to_string())?;
        Ok(node)
    }

    /// Moves every node of `old_host` to `new_entry`, which is `HOST` or `HOST@ZONE`, and returns each
    /// node's old and new name. A host without a zone gets that of `old_host`. A repeated call changes
    /// nothing, and returns the replicas that are still moving.
    pub fn replace_host(
        &mut self,
        old_host: &str,
        new_entry: &str,
    ) -> Result<BTreeMap<NodeId, NodeId>, ConfigError> {
        let zones = &mut self.cluster.config.zones;
        let (old_host, new_host) = (zones.add_host(old_host)?, zones.add_host(new_entry)?);
        if old_host == new_host {
            return reject(format!("{old_host} cannot replace itself"));
        }
        if let (Some(zone), None) = (zones.get_zone(old_host), zones.get_zone(new_host)) {
            zones.add_host(&format!("{new_host}@{zone}"))?;
        }
        let config = &self.cluster.config;
        let is_repeated = config.list_hosts().contains(new_host)
            && self
                .cluster
                .list_bundle_hosts()
                .iter()
                .any(|it| it == old_host);
        let nodes = config.list_host_nodes(old_host);
        if nodes.is_empty() && !is_repeated {
            return reject(format!("the cluster has no node on {old_host}"));
        }
        self.is_sole_host_replaced = (config.list_state_nodes().into_iter())
            .all(|it| config.is_leaving(it) || config.nodes[&it].host == old_host);
        let mut names = BTreeMap::new();
        for node in nodes {
            let is_leaving = self.cluster.config.is_leaving(node);
            match self.move_node(node, Some(new_host), None) {
                Ok(name) => drop(names.insert(node, name)),
                // Another change has removed it, or has moved it elsewhere.
                Err(_) if is_leaving => {}
                Err(error) => return Err(error),
            }
        }
        Ok(names)
    }
}
